"""RENAME COLUMN changes the result of a view that expands a whole row of another view.

Cause: CheckFieldNameIsUnused (src/sql/ddl/row_type_uses.cc) tests RequiresFixedRowType only for the view that
reads the table. PostgreSQL keeps the old key, and release 0.2.0 refuses the rename. --control omits it.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24640) as server:
    session = Session(server.dsn)
    expected = execute_checked(session, """
        CREATE TABLE accounts AS SELECT 20 AS balance;
        CREATE VIEW account_rows AS SELECT account FROM accounts account;
        CREATE VIEW documents AS SELECT to_jsonb(fields) FROM (SELECT (account).* FROM account_rows) fields;
        TABLE documents""")
    if not IS_CONTROL:
        result = session.execute("ALTER TABLE accounts RENAME balance TO amount")
        assert result.sqlstate in ("", "0A000"), f"result={result}"
    actual = execute_checked(session, "TABLE documents")
report_failures([] if actual == expected else [f"documents: expected={expected} actual={actual}"])
