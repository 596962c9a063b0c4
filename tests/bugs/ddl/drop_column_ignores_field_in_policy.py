"""DROP COLUMN succeeds although a policy reads the column as (row).column.

Readers then fail with 42703, a dump loses the policy, and a new column of that name decides the access.
Cause: CanPolicyOutliveColumn (src/sql/ddl/row_type_uses.cc) searches ColumnSelection::names, which omits
the names of selected fields. --control writes row.column.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

FIELD = "permit.is_active" if IS_CONTROL else "(permit).is_active"
failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE TABLE accounts AS SELECT generate_series(1, 2) AS id;
        CREATE TABLE permits AS SELECT id AS account_id, id = 1 AS is_active FROM accounts;
        CREATE ROLE reader; GRANT SELECT ON accounts, permits TO reader;
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
        CREATE POLICY permitted ON accounts
            USING (EXISTS (SELECT 1 FROM permits permit WHERE account_id = id AND {FIELD}))""")
    for change in ("DROP is_active", "ADD is_active boolean DEFAULT true"):
        result = session.execute(f"ALTER TABLE permits {change}")
        actual = session.execute("SET LOCAL ROLE reader; TABLE accounts")
        if actual.rows != [("1",)]:
            failures.append(f"change={change!r} result={result}: expected id=1, actual={actual}")
report_failures(failures)
