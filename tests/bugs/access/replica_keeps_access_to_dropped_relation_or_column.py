"""An open transaction on a replica reads a table, view or column that was revoked and then dropped.

Cause: ApplyLatestAccess keeps the snapshot's grants of a dropped object or column.
--control begins each transaction after the change.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """CREATE ROLE analyst; CREATE SCHEMA bank; GRANT USAGE ON SCHEMA bank TO analyst;
    CREATE TABLE bank.cards AS SELECT 4111 AS number;
    CREATE TABLE bank.charges AS SELECT 1 AS id, 4111 AS number;
    CREATE TABLE bank.fees AS TABLE bank.cards; CREATE VIEW bank.export AS TABLE bank.cards;
    GRANT SELECT ON bank.fees, bank.export TO analyst; GRANT SELECT (number) ON bank.charges TO analyst"""
CHANGES_BY_QUERY = {
    "TABLE bank.export": """REVOKE ALL ON bank.export FROM analyst; DROP VIEW bank.export;
        CREATE VIEW bank.export AS TABLE bank.cards""",
    "SELECT number FROM bank.charges": """REVOKE ALL ON bank.charges FROM analyst;
        ALTER TABLE bank.charges DROP number""",
    "TABLE bank.fees": "REVOKE ALL ON bank.fees FROM analyst; DROP TABLE bank.fees"}

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, analyst = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    for query, change in CHANGES_BY_QUERY.items():
        commit_and_replicate(SETUP)
        execute_sql(analyst, "SET ROLE analyst")
        assert try_sql(analyst, query) == [(4111,)]
        if "--control" not in sys.argv:
            execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        commit_and_replicate(change)
        result = try_sql(analyst, query)
        check_equal(f"{query}: result={result} contains cards.number", "4111" in str(result), False)
        execute_sql(analyst, "ROLLBACK; RESET ROLE")
        execute_sql(primary, "DROP SCHEMA bank CASCADE; DROP ROLE analyst")
exit_with_result()
