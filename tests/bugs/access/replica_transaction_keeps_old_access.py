"""On a replica, no change of roles, grants or policies applies to an open REPEATABLE READ transaction.

The cause is that of replica_transaction_ignores_revoke.py. --control begins each transaction after the change.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """CREATE ROLE analyst; CREATE ROLE staff; GRANT staff TO analyst; CREATE SCHEMA bank;
    CREATE TABLE bank.cards AS SELECT 4111 AS number; GRANT USAGE ON SCHEMA bank TO analyst;
    CREATE FUNCTION bank.get_number() RETURNS int LANGUAGE sql AS 'SELECT 4111';"""
GRANT = "GRANT SELECT ON bank.cards TO analyst;"
CREATE_VIEW = f"CREATE VIEW bank.cards AS TABLE bank.stored_cards; {GRANT}"
ROW_SECURITY = "ALTER TABLE bank.cards ENABLE ROW LEVEL SECURITY;"
# Each case has the initial grants, the concurrent change and the expected result.
CASES = [
    ("GRANT SELECT ON bank.cards TO staff", "REVOKE staff FROM analyst", "42501"),
    ("ALTER ROLE analyst SUPERUSER", "ALTER ROLE analyst NOSUPERUSER", "42501"),
    ("GRANT SELECT (number) ON bank.cards TO analyst", "REVOKE ALL ON bank.cards FROM analyst", "42501"),
    ("ALTER TABLE bank.cards OWNER TO analyst", "ALTER TABLE bank.cards OWNER TO tallydb", "42501"),
    (GRANT, "REVOKE USAGE ON SCHEMA bank FROM analyst", "42501"),
    (GRANT, "REVOKE EXECUTE ON FUNCTION bank.get_number FROM PUBLIC", "42501"),
    (GRANT, ROW_SECURITY, "40001"),
    (f"{GRANT}{ROW_SECURITY} CREATE POLICY visible ON bank.cards USING (true)",
     "ALTER POLICY visible ON bank.cards USING (false)", "40001"),
    ("ALTER ROLE analyst SUPERUSER", ROW_SECURITY, [(4111,)]),
    (GRANT, "REVOKE staff FROM analyst; GRANT ALL ON bank.cards TO staff; TRUNCATE bank.cards", [(4111,)]),
    (GRANT, "ALTER TABLE bank.cards ADD note text; CREATE INDEX ON bank.cards (number)", [(4111,)]),
    (GRANT, "ALTER TABLE bank.cards OWNER TO staff", [(4111,)]),
    ("ALTER ROLE analyst SUPERUSER", "DROP ROLE staff; DROP TABLE bank.cards", [(4111,)]),
    (GRANT, "DROP ROLE staff", [(4111,)]),
    (GRANT, "DROP ROLE staff; DROP TABLE bank.cards", [(4111,)]),
    ("GRANT SELECT ON bank.cards TO staff", "REVOKE staff FROM analyst; DROP TABLE bank.cards", "42501"),
    (GRANT, "ALTER TABLE bank.cards OWNER TO staff; ALTER TABLE bank.cards ADD note text", [(4111,)]),
    (GRANT, "REVOKE ALL ON bank.cards FROM analyst; ALTER TABLE bank.cards ADD note text", "42501"),
    ("ALTER TABLE bank.cards ADD note text; GRANT SELECT (number, note) ON bank.cards TO analyst",
     "ALTER TABLE bank.cards DROP note", [(4111,)]),
    (f"ALTER TABLE bank.cards RENAME TO stored_cards; {CREATE_VIEW}", f"DROP VIEW bank.cards; {CREATE_VIEW}",
     [(4111,)]),
    (GRANT + "ALTER FUNCTION bank.get_number SECURITY DEFINER",
     "DROP FUNCTION bank.get_number; CREATE FUNCTION bank.get_number() RETURNS int LANGUAGE sql AS 'SELECT 4111'",
     [(4111,)])]
QUERY = "SELECT number FROM bank.cards WHERE number = bank.get_number()"
CATALOG_QUERY = "SELECT relacl::text, relowner FROM pg_class WHERE relname = 'cards'"

with open_group(27700, 2, ["memory_budget_mb=256"]) as group:
    primary, replica = group.connect(), group.connect(1 - group.get_primary_index())
    analyst = group.connect(1 - group.get_primary_index())

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    for grants, change, expected in CASES:
        commit_and_replicate(SETUP + grants)
        begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ROLE analyst"
        execute_sql(analyst, begin)
        assert execute_sql(analyst, QUERY) == [(4111,)]
        catalog_rows = execute_sql(analyst, CATALOG_QUERY)
        commit_and_replicate(change)
        check_equal(f"pg_class after {change}", execute_sql(analyst, CATALOG_QUERY), catalog_rows)
        if "--control" in sys.argv:
            execute_sql(analyst, f"ROLLBACK; {begin}")
            expected = "42P01" if "DROP TABLE" in change else [] if expected == "40001" or "TRUNCATE" in change else expected
        check_equal(f"query after {change}", try_sql(analyst, QUERY), expected)
        execute_sql(analyst, "ROLLBACK")
        execute_sql(primary, "DROP SCHEMA bank CASCADE; DROP ROLE IF EXISTS analyst, staff")
exit_with_result()
