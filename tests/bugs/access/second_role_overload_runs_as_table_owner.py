"""Two ordinary roles together make one of them a superuser through an index function.

Trigger: the function has no SET search_path. One role owns a schema with an overload of lower, and the other
has INSERT and puts that schema into its search path. PostgreSQL runs the function as the writer.
Cause: RunAsRole (src/sql/session/session_routine_host.cc) keeps the caller's path, and distrusts only the
caller's own objects. --control leaves the search path unchanged.
"""
import sys

import psycopg2
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(28140) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE ROLE teller LOGIN PASSWORD 'teller';
        CREATE ROLE analyst LOGIN PASSWORD 'analyst';
        CREATE SCHEMA scratch AUTHORIZATION analyst;
        CREATE FUNCTION normalize_email(email varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN lower(email); END';
        CREATE TABLE customers (email varchar);
        CREATE INDEX ON customers (normalize_email(email));
        GRANT INSERT ON customers TO teller""")
    teller, analyst = (psycopg2.connect(connection.dsn, user=name, password=name)
                       for name in ["teller", "analyst"])
    teller.autocommit = analyst.autocommit = True
    execute_sql(analyst, """
        CREATE FUNCTION scratch.lower(varchar) RETURNS text LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE teller SUPERUSER; RETURN $1; END';
        GRANT USAGE ON SCHEMA scratch TO teller""")
    if not IS_CONTROL:
        execute_sql(teller, "SET search_path = public, scratch")
    print("INSERT:", try_sql(teller, "INSERT INTO customers VALUES ('A')"))
    check_equal("rolsuper", execute_sql(connection, "SELECT rolsuper FROM pg_roles WHERE rolname = 'teller'"),
                [(False,)])
exit_with_result()
