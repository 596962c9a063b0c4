"""An enum in a binary record whose fields are unknown to the plan has the OID of anyenum, so psycopg returns bytes.

The result must have the enum's OID, or fail with 0A000.
"""
import psycopg
from audit_support import check_equal, exit_with_result
from psycopg.types.enum import EnumInfo, register_enum
from servers import TallyServer

with TallyServer(27900) as server, psycopg.connect(server.dsn, autocommit=True) as connection:
    connection.execute("""CREATE TYPE state AS ENUM ('paid');
                          CREATE FUNCTION get_record(anyelement) RETURNS record LANGUAGE sql AS 'SELECT 1, $1';
                          CREATE FUNCTION get_declared(OUT int, OUT state) LANGUAGE sql AS $$SELECT 1, 'paid'::state$$""")
    register_enum(EnumInfo.fetch(connection, "state"), connection)

    def fetch_binary(expression):
        return connection.execute(f"SELECT {expression}", binary=True).fetchone()[0]

    for expression in ["get_record('paid'::state)", "get_record('{paid}'::state[])",
                       "ARRAY[get_record('paid'::state)]", "ROW(1, get_record('paid'::state))"]:
        try:
            check_equal(f"{expression} has a decoded enum", "State.paid" in repr(fetch_binary(expression)), True)
        except psycopg.errors.FeatureNotSupported:
            pass
    check_equal("built-in types", fetch_binary("get_record(ROW(2))"), (1, (2,)))
    check_equal("declared enum", fetch_binary("get_declared()")[1].name, "paid")
exit_with_result()
