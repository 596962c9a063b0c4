"""Replacing a function corrupts the index of a partition that was created after a change of search_path.

Trigger: the writers change to a path with another callee, and REINDEX every existing partition.
Cause: REINDEX of a partitioned table gives 0A000, so the parent's index keeps its former path. InheritIndex
(src/sql/ddl/table_inheritance.cc) copies it to a new partition, and refuses ATTACH PARTITION with 55000.
--control drops and creates the parent's index. Release 0.2.0 passes without it.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CALLER = """CREATE OR REPLACE FUNCTION public.make_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN RETURN add_offset($1){}; END'"""
INDEX = "CREATE INDEX by_key ON payments (make_key(id))"

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        {CALLER.format("")}; CREATE TABLE payments (id int) PARTITION BY LIST (id); {INDEX};
        CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
        CREATE SCHEMA version_2; SET search_path = version_2, public;
        CREATE FUNCTION add_offset(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 100'""")
    session.execute("REINDEX TABLE payments")
    execute_checked(session, f"DROP INDEX by_key; {INDEX}" if IS_CONTROL else "REINDEX TABLE payments_1")
    execute_checked(session, f"""
        CREATE TABLE public.payments_2 PARTITION OF payments FOR VALUES IN (2);
        INSERT INTO payments VALUES (2); {CALLER.format(" + 0")};
        CREATE TABLE public.payments_3 (LIKE payments)""")
    if (rows := execute_checked(session, "SELECT id FROM payments WHERE make_key(id) = 102")) != [("2",)]:
        failures.append(f"lookup: expected id 2, actual rows={rows}")
    if (result := session.execute("ALTER TABLE payments ATTACH PARTITION payments_3 DEFAULT")).sqlstate:
        failures.append(f"ATTACH PARTITION: expected success, actual {result}")
report_failures(failures)
