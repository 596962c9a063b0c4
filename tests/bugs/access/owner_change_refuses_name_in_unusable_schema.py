# flags: open long
"""After OWNER TO, each write fails with 55000 if an index's function prints a name of a schema that the former owner can no longer use.

Promise: only a function that examines the current role is refused under a new owner (docs/partitioning.md).
Cause: the name is compared with that in the former owner's path, which is computed from the present privileges. --control keeps its USAGE.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE collector; CREATE SCHEMA loans; GRANT ALL ON SCHEMA loans TO lender, collector;
        SET search_path = loans; CREATE TYPE debt_state AS ENUM ('open');
        CREATE FUNCTION make_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = loans
            AS $$BEGIN RETURN concat(pg_typeof('open'::debt_state), '/', $1); END$$;
        SET ROLE lender; CREATE TABLE debts (id int); CREATE UNIQUE INDEX ON debts (make_code(id)); RESET ROLE;
        ALTER TABLE debts OWNER TO collector""")
    if not IS_CONTROL:
        execute_sql(connection, "REVOKE ALL ON SCHEMA loans FROM lender")
    check_equal("inserted rows", try_sql(connection, "INSERT INTO debts VALUES (1)"), 1)
exit_with_result()
