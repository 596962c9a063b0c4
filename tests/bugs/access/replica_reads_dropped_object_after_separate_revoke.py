"""An open transaction on a replica uses a dropped object with the access that it had when it was dropped.

Each change is a list of transactions. Cause: the latest catalog had no trace of a dropped object's last grants.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """CREATE ROLE analyst; CREATE ROLE ledger; CREATE ROLE successor;
    CREATE SCHEMA bank; GRANT USAGE ON SCHEMA bank TO analyst, ledger;
    CREATE TABLE bank.cards AS SELECT 4111 AS number; ALTER TABLE bank.cards OWNER TO ledger;
    CREATE TABLE bank.fees (); GRANT SELECT ON bank.cards, bank.fees TO analyst"""
REVOKE, DROP = "REVOKE ALL ON bank.cards FROM analyst", "DROP TABLE bank.cards"
CASES = [
    ("analyst", [REVOKE, DROP], "42501"),
    ("analyst", [REVOKE, "ALTER ROLE ledger CONNECTION LIMIT 5", DROP], "42501"),
    ("analyst", [f"ALTER ROLE ledger CONNECTION LIMIT 5; {REVOKE}; {DROP}"], "42501"),
    ("analyst", [f"{REVOKE}; {DROP}; REVOKE ALL ON SCHEMA bank FROM ledger; DROP ROLE ledger"], "42501"),
    ("analyst", ["ALTER TABLE bank.cards OWNER TO successor", REVOKE, DROP], "42501"),
    ("analyst", ["ALTER TABLE bank.cards ENABLE ROW LEVEL SECURITY", DROP], "40001"),
    ("analyst", ["REVOKE USAGE ON SCHEMA bank FROM analyst", "DROP SCHEMA bank CASCADE"], "42501"),
    ("analyst", [REVOKE, f"BEGIN; {DROP}; PREPARE TRANSACTION 'drop'", "COMMIT PREPARED 'drop'"], "42501"),
    ("analyst", [f"BEGIN; SAVEPOINT s; {DROP}; ROLLBACK TO s; COMMIT", REVOKE, DROP], "42501"),
    ("analyst", [DROP], [(4111,)]),
    ("analyst", ["DROP SCHEMA bank CASCADE"], [(4111,)]),
    ("analyst", ["GRANT SELECT ON bank.cards TO successor", DROP], [(4111,)]),
    ("analyst", ["REVOKE ALL ON bank.fees FROM analyst", DROP], [(4111,)]),
    ("analyst", [f"BEGIN; SAVEPOINT s; {REVOKE}; ROLLBACK TO s; {DROP}; COMMIT"], [(4111,)]),
    ("ledger", [REVOKE, DROP], [(4111,)]),
    ("tallydb", [REVOKE, DROP], [(4111,)])]

with open_group(27700, 2, ["memory_budget_mb=256"]) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, reader = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    for role, transactions, expected in CASES:
        commit_and_replicate(SETUP)
        execute_sql(reader, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ROLE {role}")
        assert execute_sql(reader, "TABLE bank.cards") == [(4111,)]
        for transaction in transactions:
            commit_and_replicate(transaction)
        check_equal(f"role={role} after {transactions}", try_sql(reader, "TABLE bank.cards"), expected)
        execute_sql(reader, "ROLLBACK")
        execute_sql(primary, "DROP SCHEMA IF EXISTS bank CASCADE; DROP ROLE IF EXISTS analyst, ledger, successor")
exit_with_result()
