"""On a replica, a role reads data that no committed catalog version lets it read.

Trigger: while the role has an open REPEATABLE READ transaction on a replica, one transaction on the primary
restricts a definition (masks a view, drops a column, replaces a function body) and then grants the object or
changes its owner.

Cause: ApplyLatestAccess (src/sql/catalog/latest_access.cc) combines the definitions of the snapshot with the
latest grants and owners, including those that add privileges. The old body of a SECURITY DEFINER function
thus runs as its new owner.

--control begins each transaction after the change.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """CREATE ROLE analyst; CREATE SCHEMA bank; GRANT USAGE ON SCHEMA bank TO analyst;
    CREATE TABLE bank.cards AS SELECT 1 AS id, 4111 AS number;
    CREATE VIEW bank.report AS SELECT number FROM bank.cards;
    CREATE FUNCTION bank.get_number() RETURNS int LANGUAGE sql SECURITY DEFINER
        AS 'SELECT number FROM bank.cards';
    ALTER FUNCTION bank.get_number OWNER TO analyst;
    CREATE FUNCTION bank.mask_number(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
    CREATE VIEW bank.masked_cards AS SELECT bank.mask_number(number) FROM bank.cards;
    CREATE VIEW bank.own_report AS TABLE bank.report; ALTER VIEW bank.own_report OWNER TO analyst;
    CREATE FUNCTION bank.read_report() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE bank.report';
    REVOKE ALL ON FUNCTION bank.read_report FROM PUBLIC;
    CREATE ROLE staff; CREATE TABLE bank.charges AS TABLE bank.cards; GRANT SELECT ON bank.charges TO staff;
    CREATE TABLE bank.fees AS TABLE bank.cards; GRANT SELECT (number) ON bank.fees TO staff;
    CREATE TABLE bank.loans AS TABLE bank.cards; GRANT SELECT ON bank.loans TO analyst;
    ALTER TABLE bank.loans ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON bank.loans TO staff USING (true);
    CREATE SCHEMA private; CREATE TABLE private.numbers AS TABLE bank.cards;
    GRANT SELECT ON private.numbers TO analyst"""
MASK_REPORT = "CREATE OR REPLACE VIEW bank.report AS SELECT 0 AS number;"
CHANGES_BY_QUERY = {
    "TABLE bank.charges": "DROP TABLE bank.charges; GRANT staff TO analyst",
    "SELECT number FROM bank.fees": "ALTER TABLE bank.fees DROP number; GRANT staff TO analyst",
    "TABLE bank.loans": "DROP TABLE bank.loans; GRANT staff TO analyst",
    "SELECT number FROM bank.loans": "ALTER TABLE bank.loans DROP number; ALTER TABLE bank.loans OWNER TO analyst",
    "TABLE private.numbers": """CREATE SCHEMA archive; ALTER TABLE private.numbers SET SCHEMA archive;
        GRANT USAGE ON SCHEMA private TO analyst""",
    "TABLE bank.masked_cards": """CREATE OR REPLACE FUNCTION bank.mask_number(int) RETURNS int LANGUAGE sql
        AS 'SELECT 0'; GRANT SELECT ON bank.masked_cards TO analyst""",
    "TABLE bank.own_report": MASK_REPORT + "GRANT SELECT ON bank.report TO analyst",
    "SELECT bank.read_report()": MASK_REPORT + "GRANT ALL ON FUNCTION bank.read_report TO analyst",
    "TABLE bank.report": """CREATE OR REPLACE VIEW bank.report AS SELECT number % 10 AS number
        FROM bank.cards; GRANT SELECT ON bank.report TO analyst""",
    "TABLE bank.cards": "ALTER TABLE bank.cards DROP number CASCADE; GRANT SELECT ON bank.cards TO analyst",
    "SELECT bank.get_number()": """CREATE OR REPLACE FUNCTION bank.get_number() RETURNS int LANGUAGE sql
        SECURITY INVOKER AS 'SELECT 0'; ALTER FUNCTION bank.get_number OWNER TO tallydb"""}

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
        assert try_sql(analyst, query) == ([] if "bank.loans" in query else "42501")
        if "--control" not in sys.argv:
            execute_sql(analyst, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        commit_and_replicate(change)
        result = try_sql(analyst, query)
        check_equal(f"{query}: result={result} contains cards.number", "4111" in str(result), False)
        execute_sql(analyst, "ROLLBACK; RESET ROLE")
        execute_sql(primary, "DROP SCHEMA IF EXISTS bank, private, archive CASCADE; DROP ROLE analyst, staff")
exit_with_result()
