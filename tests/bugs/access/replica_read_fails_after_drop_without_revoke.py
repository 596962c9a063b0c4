"""A drop leaves a replica's open transaction the access that it had, also if the drop removes policies or columns.

This guards the records of dropped objects against needless refusals. The last cases revoke before the drop.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

SETUP = """DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO analyst;
    CREATE DOMAIN card_number AS int; CREATE TABLE cards (id serial, number card_number) PARTITION BY LIST (id);
    CREATE TABLE cards_1 PARTITION OF cards DEFAULT; INSERT INTO cards VALUES (1, 4111);
    CREATE FUNCTION is_visible(int) RETURNS bool LANGUAGE sql SECURITY DEFINER AS 'SELECT true';"""
GRANT, COLUMN_GRANT = "GRANT SELECT ON cards TO analyst;", "GRANT SELECT (number) ON cards TO analyst"
POLICY = f"{GRANT} ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON cards USING (is_visible(id))"
DROP_SCHEMA, ROWS = "DROP SCHEMA public CASCADE", [(4111,)]
CASES = [
    (GRANT, "DROP TABLE cards_1", ROWS),
    (GRANT, DROP_SCHEMA, ROWS),
    (GRANT, "ALTER TABLE cards DROP number", ROWS),
    (COLUMN_GRANT, "ALTER TABLE cards DROP number", ROWS),
    (COLUMN_GRANT, "DROP DOMAIN card_number CASCADE; DROP TABLE cards", ROWS),
    (COLUMN_GRANT, DROP_SCHEMA, ROWS),
    (POLICY, "DROP TABLE cards", ROWS),
    (POLICY, DROP_SCHEMA, ROWS),
    (POLICY, "DROP POLICY visible ON cards; DROP TABLE cards", "40001"),
    (COLUMN_GRANT, "REVOKE ALL ON cards FROM analyst; ALTER TABLE cards DROP number; DROP TABLE cards", "42501"),
    (GRANT, f"REVOKE USAGE ON SCHEMA public FROM analyst; {DROP_SCHEMA}", "42501")]
QUERY = "SELECT number FROM public.cards"

with open_group(27700, 2, ["memory_budget_mb=256"]) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica, reader = group.connect(), group.connect(replica_index), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    execute_sql(primary, "CREATE ROLE analyst")
    for grants, change, expected in CASES:
        commit_and_replicate(SETUP + grants)
        assert execute_sql(reader, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ROLE analyst; {QUERY}") == ROWS
        commit_and_replicate(change)
        check_equal(f"{grants=} {change=}", try_sql(reader, QUERY), expected)
        execute_sql(reader, "ROLLBACK")
exit_with_result()
