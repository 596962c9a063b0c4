"""pg_sequences fails in a REPEATABLE READ transaction after another session has dropped a sequence.

Cause: the view lists the sequences of the snapshot (GetDescribedCatalog in executor/operators/source_operators.cc),
but reads last_value through the newest catalog. Release 0.2.0 passes. --control omits the DROP.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24640) as server:
    reader, migrator = Session(server.dsn), Session(server.dsn)
    execute_checked(migrator, "CREATE SEQUENCE invoices; CREATE SEQUENCE drafts; SELECT nextval('invoices')")
    execute_checked(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
    if not IS_CONTROL:
        execute_checked(migrator, "DROP SEQUENCE drafts")
    result = reader.execute("SELECT last_value FROM pg_sequences WHERE sequencename = 'invoices'")
report_failures([] if result.rows == [("1",)] else [f"expected=1 actual={result}"])
