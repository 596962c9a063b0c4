"""Shared check of OWNER TO on a table whose index's function can have other results for the new owner."""
from reports_support import IS_CONTROL, check_equal, execute_sql, try_sql

CHANGE_OWNER = "ALTER TABLE lending.debts OWNER TO collector"


def get_sqlstate(group, statement):
    """Returns None if `statement`, which has no result, succeeds."""
    error = try_sql(group, statement)
    return error and error[:5]


def check_owner_change(group, name, definitions, is_refused_without_rows=False):
    """`definitions` create add_fee(int), which adds 1 for the role lender.

    As docs/partitioning.md states, OWNER TO fails if the table has a row. If it is empty, the first write fails instead, unless
    `is_refused_without_rows`.
    """
    execute_sql(group, f"""CREATE ROLE lender; CREATE ROLE collector; CREATE SCHEMA lending; GRANT ALL ON SCHEMA lending TO PUBLIC;
        SET search_path = lending; SET ROLE lender; {definitions}; CREATE TABLE debts (id int); CREATE UNIQUE INDEX ON debts (add_fee(id))""")
    if not IS_CONTROL:
        check_equal(f"{name}: OWNER TO of the empty table, and the first write",
                    [get_sqlstate(group, statement) for statement in (CHANGE_OWNER, "INSERT INTO lending.debts VALUES (0)")],
                    ["55000", None] if is_refused_without_rows else [None, "55000"])
        check_equal(f"{name}: return to the former owner", get_sqlstate(group, "ALTER TABLE lending.debts OWNER TO lender"), None)
    execute_sql(group, "INSERT INTO lending.debts SELECT generate_series(1, 1000); GRANT SELECT ON lending.debts TO lender")
    if not IS_CONTROL:
        check_equal(f"{name}: OWNER TO with rows", get_sqlstate(group, CHANGE_OWNER), "55000")
    check_equal(f"{name}: lookup", try_sql(group, "SET search_path = lending; SET ROLE lender; SELECT id FROM debts WHERE add_fee(id) = 13"), [(12,)])
    check_equal(f"{name}: duplicate", get_sqlstate(group, "INSERT INTO lending.debts VALUES (12)"), "23505")
    execute_sql(group, "DROP SCHEMA lending CASCADE; DROP ROLE lender, collector")
