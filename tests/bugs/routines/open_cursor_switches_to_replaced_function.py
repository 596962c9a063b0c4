"""One cursor's result combines two definitions of an IMMUTABLE SQL function.

Trigger: another session runs CREATE OR REPLACE FUNCTION between two FETCH statements. PostgreSQL inlines
such a function at DECLARE; it can also switch to a new PL/pgSQL body. Cause: ActiveStatement::Resume
(src/sql/session/active_statement.cc) refreshes the catalog for each FETCH.
--control omits the replacement. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database

DEFINITION = "CREATE OR REPLACE FUNCTION compute_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS %s"

with open_database(27800) as connect:
    migrator, reader = connect(), connect()
    execute_sql(migrator, DEFINITION, ["SELECT $1 * 2"])
    execute_sql(reader, "BEGIN; DECLARE fees CURSOR FOR SELECT compute_fee(n) FROM generate_series(1, 3) n")
    rows = execute_sql(reader, "FETCH fees")
    if "--control" not in sys.argv:
        execute_sql(migrator, DEFINITION, ["SELECT $1 * 100"])
    rows += execute_sql(reader, "FETCH ALL fees")
    execute_sql(reader, "COMMIT; DROP FUNCTION compute_fee")
    check_equal("rows of the cursor", rows, [(2,), (4,), (6,)])
exit_with_result()
