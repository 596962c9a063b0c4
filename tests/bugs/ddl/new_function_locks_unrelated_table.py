"""CREATE FUNCTION by a role without any privilege on a table blocks all reads of that table.

Trigger: the new function's name occurs as an identifier in the body of a function that an index calls.
Cause: RebuildIndexesOfRoutineName (src/sql/ddl/index_statements.cc) ignores the schema, the signature and
whether the identifier is a call, and takes ACCESS EXCLUSIVE without a privilege check.
Release 0.2.0 passes. --control gives the new function another name.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24640) as server:
    owner = Session(server.dsn)
    execute_checked(owner, """
        CREATE FUNCTION make_code(amount int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT amount + 1';
        CREATE TABLE accounts AS SELECT 1 AS id; CREATE INDEX ON accounts (make_code(id));
        CREATE ROLE reporter LOGIN PASSWORD 'test_password'; CREATE SCHEMA AUTHORIZATION reporter""")
    reporter = Session(f"{server.dsn} user=reporter password=test_password")
    name = "get_amount" if IS_CONTROL else "amount"
    execute_checked(reporter, "BEGIN")
    execute_checked(reporter, f"CREATE FUNCTION reporter.{name}() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    result = owner.execute("SET lock_timeout = 500; SELECT id FROM accounts")
report_failures([] if result.rows == [("1",)] else [f"SELECT: expected id=1 actual={result}"])
