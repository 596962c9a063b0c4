# flags: long 0.2.0
"""An upgrade from 0.2.0 changes the result of an IMMUTABLE function, so its unique index misses a row and admits a duplicate.

A function body is analyzed as a query, so SelectDomainArrayType in analyzer/user_type_coercion.cc rounds its COALESCE.
The index entries of 0.2.0 are not rounded. --control uses a value that needs no rounding.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

ARGUMENTS = "(NULL, '{1.23}')" if IS_CONTROL else "(NULL, '{1.234}')"

with open_release_group(os.environ["TALLYDB_0_2_0"], 23000) as group:
    execute_sql(group.connect(), """CREATE DOMAIN amount AS numeric(18, 2);
        CREATE FUNCTION get_first_fee(amount[], numeric[]) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT (coalesce($1, $2))[1]';
        CREATE TABLE plans (fees amount[], default_fees numeric[]);
        CREATE UNIQUE INDEX ON plans (get_first_fee(fees, default_fees));
        INSERT INTO plans VALUES """ + ARGUMENTS)
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    connection = group.connect()
    for index_name, in execute_sql(connection, "SELECT indexrelid::regclass::text FROM pg_index WHERE indcheckxmin"):
        execute_sql(connection, f"REINDEX INDEX CONCURRENTLY {index_name}")
    query = f"SELECT count(*) FROM plans WHERE get_first_fee(fees, default_fees) = get_first_fee{ARGUMENTS}"
    check_equal("row count of the index scan", try_sql(connection, query), [(1,)])
    check_equal("inserted duplicates", try_sql(connection, f"INSERT INTO plans VALUES {ARGUMENTS} ON CONFLICT DO NOTHING RETURNING 1"), [])
exit_with_result()
