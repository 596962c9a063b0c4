"""A role without grants runs the query of any materialized view, and reads values of its source table.

Trigger: EXPLAIN ANALYZE REFRESH MATERIALIZED VIEW. It always shows row counts and the query's errors. If the
query passes a column to a function with an unqualified type name, a temporary domain receives each value.
Cause: src/sql/analyzer/select_analyzer.cc compiles a RefreshMatViewStmt to the view's query, for REFRESH.
EXPLAIN reaches that code without the ownership check, RunAsRole or RestrictedOperation of StoreViewResult.
The tables are read with the owner's privileges, and the functions run as the caller, even a superuser.
--control omits EXPLAIN ANALYZE. The script also passes with --postgresql.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

COMMAND = ("" if IS_CONTROL else "EXPLAIN ANALYZE ") + "REFRESH MATERIALIZED VIEW"
CARD_NUMBER = "4111111111111111"

failures = []
with start_server() as node:
    guest, administrator = node.connect_as_new_role("guest"), node.connect()
    execute_checked(administrator, f"""CREATE TABLE cards AS SELECT '{CARD_NUMBER}' AS number;
        CREATE FUNCTION mask_number(text) RETURNS text LANGUAGE plpgsql
            AS 'DECLARE number text = $1; BEGIN RETURN right(number, 4); END';
        CREATE MATERIALIZED VIEW masked_cards AS SELECT mask_number(number) FROM cards""")
    if "actual rows" in str(result := guest.execute(f"{COMMAND} masked_cards")):
        failures.append(f"the guest ran the query: {result}")
    execute_checked(guest, "CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (VALUE::boolean)")
    if CARD_NUMBER in str(result := guest.execute(f"{COMMAND} masked_cards")):
        failures.append(f"the guest read cards.number: {result}")

    execute_checked(administrator, "CREATE SCHEMA guest AUTHORIZATION guest")
    execute_checked(guest, """CREATE TABLE callers (role_name name);
        CREATE FUNCTION record_role() RETURNS int LANGUAGE sql
            AS 'INSERT INTO guest.callers VALUES (current_user) RETURNING 1';
        CREATE MATERIALIZED VIEW report AS SELECT record_role() WITH NO DATA""")
    administrator.execute(f"{COMMAND} guest.report")
    if rows := execute_checked(guest, "SELECT * FROM callers WHERE role_name <> 'guest'"):
        failures.append(f"the function of the guest's view ran with current_user={rows[0][0]}")
exit_with_failures(failures)
