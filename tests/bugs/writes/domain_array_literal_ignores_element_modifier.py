"""A literal of an array of a domain stores truncated strings, and intervals of zero.

Trigger: '{USDT}'::currency[] for a domain over varchar(3), or '{30}' for an array of a domain over
interval day. Cause: ConvertScalar (src/sql/types/cast.cc) passes the type modifier to ParseText only for a
scalar interval, and CastValue then applies it to the elements, with the truncation of an explicit cast.
--control uses values that do not depend on the modifier. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(27800) as connect:
    connection = connect()
    execute_sql(connection, "BEGIN; CREATE DOMAIN currency AS varchar(3); CREATE DOMAIN days AS interval day;"
                            "CREATE TABLE plans (currencies currency[], terms days[])")
    check_equal("stored terms",
                try_sql(connection, "INSERT INTO plans (terms) VALUES (%s) RETURNING terms[1]::text",
                        ["{30 days}" if IS_CONTROL else "{30}"]), [("30 days",)])
    # A simple query turns the literal into a parameter, which is checked. Parse and PREPARE do not.
    statement = "PREPARE p AS INSERT INTO plans VALUES (%s::currency[]) RETURNING currencies::text; EXECUTE p"
    check_equal("stored currencies", try_sql(connection, statement, ["{USD}" if IS_CONTROL else "{USDT}"]),
                [("{USD}",)] if IS_CONTROL else "22001")
exit_with_result()
