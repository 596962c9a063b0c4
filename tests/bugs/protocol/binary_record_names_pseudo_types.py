# flags: open
"""A binary record whose fields are unknown to the plan names `record` in place of a composite type.

psycopg then returns a plain tuple for a registered composite type. AppendRecord
(src/sql/types/binary_format.cc) takes the OID from the value, which has no descriptor. --control uses PostgreSQL.
"""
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
    fields = connection.execute("SELECT get_payment()", binary=True).fetchone()[0]
    check_equal("decoded types of the fields", [type(field).__name__.lower() for field in fields], ["int", "price"])
    connection.close()
exit_with_result()
