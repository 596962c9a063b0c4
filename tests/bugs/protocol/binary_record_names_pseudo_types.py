"""A binary record whose fields are unknown to the plan names `record` in place of a composite type.

psycopg then returns a plain tuple for a registered composite type. AppendRecord
(src/sql/types/binary_format.cc) takes the OID from the value, which has no descriptor. The result must have the
OID of the composite type, or fail with 0A000. --control uses PostgreSQL.
"""
import contextlib
import sys

import psycopg
from audit_support import check_equal, exit_with_result
from psycopg.types.composite import CompositeInfo, register_composite
from servers import PostgresServer, TallyServer

IS_CONTROL = "--control" in sys.argv

with (PostgresServer if IS_CONTROL else TallyServer)(27900) as server:
    connection = psycopg.connect(server.create_database("tallydb") if IS_CONTROL else server.dsn, autocommit=True)
    connection.execute("""CREATE TYPE price AS (amount int);
                          CREATE FUNCTION get_payment() RETURNS record LANGUAGE sql AS $$SELECT 1, ROW(5)::price$$""")
    register_composite(CompositeInfo.fetch(connection, "price"), connection)
    connection.execute("""CREATE FUNCTION list_payments() RETURNS SETOF record LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT ROW(1, ROW(5)::price); END $$;
                          CREATE FUNCTION get_pair() RETURNS record LANGUAGE sql AS 'SELECT 1, ROW(5)'""")

    def check_field_types(query):
        with contextlib.suppress(psycopg.errors.FeatureNotSupported):
            fields = connection.execute(query, binary=True).fetchone()[0]
            check_equal(f"decoded types of {query}", [type(field).__name__.lower() for field in fields], ["int", "price"])

    for expression in ["get_payment()", "list_payments()", "(ARRAY[ROW(1, ROW(5)::price), ROW(1)]::record[])[1]"]:
        check_field_types(f"SELECT {expression}")
    connection.execute("DECLARE payments CURSOR WITH HOLD FOR SELECT get_payment()")
    check_field_types("FETCH payments")
    connection.execute("CLOSE ALL")
    check_equal("text format", connection.execute("SELECT get_payment()").fetchone()[0], ("1", "(5)"))
    check_equal("anonymous row", connection.execute("SELECT get_pair()", binary=True).fetchone()[0], (1, (5,)))
    check_equal("declared field", connection.execute("SELECT ROW(1, ROW(5)::price)", binary=True).fetchone()[0][1].amount, 5)
    connection.close()
exit_with_result()
