"""A DELETE removes three payouts of each merchant, although its lateral subquery has LIMIT 1.

Trigger: another lateral item with side effects is written earlier and reads an unrelated table.
Cause: StageAssigner::AssignStages (src/sql/planner/lateral_order.cc) puts every input of an earlier stage
before the inputs of the next item, and MarkStoredSteps stores rows only across the steps after those inputs.
Each repeated run skips the deleted rows. Release 0.2.0 passes.
--control writes the locking subquery first. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

IS_CONTROL = "--control" in sys.argv

with open_database(28400) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE TABLE merchants (id int PRIMARY KEY);
        CREATE TABLE channels (id int PRIMARY KEY);
        CREATE TABLE payouts (id int PRIMARY KEY, merchant_id int);
        CREATE TABLE notices (channel_id int);
        INSERT INTO merchants VALUES (1), (2);
        INSERT INTO channels VALUES (1), (2), (3);
        INSERT INTO payouts SELECT id, id % 2 + 1 FROM generate_series(1, 60) id;
        CREATE FUNCTION create_notice(int) RETURNS int LANGUAGE sql
            AS 'INSERT INTO notices VALUES ($1) RETURNING channel_id'""")
    items = ["channels c, LATERAL create_notice(c.id)",
             """merchants m, LATERAL (SELECT id FROM payouts WHERE merchant_id = m.id
                                      ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest"""]
    check_equal("deleted row count", execute_sql(connection, f"""
        DELETE FROM payouts USING {', '.join(reversed(items) if IS_CONTROL else items)}
        WHERE payouts.id = oldest.id"""), 2)
    execute_sql(connection, "DROP TABLE merchants, channels, payouts, notices; DROP FUNCTION create_notice")
exit_with_result()
