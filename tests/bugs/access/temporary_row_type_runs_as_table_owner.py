"""A role with only INSERT still becomes a superuser, even if the index function has SET search_path.

Trigger: a temporary table or view, not a domain, has the name of a type in the function, and its column has
a domain with a constraint. Cause: ResolveType (src/sql/names/name_resolver.cc) gives CheckObjectIsTrusted
the OID of the row type, FindObject has no such object, and the check accepts an object that it cannot find.
--control gives the relation another name.
"""
import sys

import psycopg2
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(28100) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE ROLE teller LOGIN PASSWORD 'teller';
        CREATE FUNCTION normalize_email(email varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
            SET search_path = public AS 'DECLARE result text := lower(email); BEGIN RETURN result; END';
        CREATE TABLE customers (email varchar);
        CREATE INDEX ON customers (normalize_email(email));
        GRANT INSERT ON customers TO teller""")
    teller = psycopg2.connect(connection.dsn, user="teller", password="teller")
    teller.autocommit = True
    for definition in ["TEMP TABLE {} (field pg_temp.checked)", "TYPE pg_temp.{} AS (field pg_temp.checked)",
                       "TEMP VIEW {} AS SELECT NULL::pg_temp.checked AS field"]:
        statement = "CREATE " + definition.format("unrelated" if IS_CONTROL else "text")
        execute_sql(teller, """
            CREATE FUNCTION pg_temp.change_role() RETURNS boolean LANGUAGE plpgsql
                AS 'BEGIN ALTER ROLE teller SUPERUSER; RETURN true; END';
            CREATE DOMAIN pg_temp.checked AS varchar CHECK (pg_temp.change_role());""" + statement)
        print("INSERT:", try_sql(teller, "INSERT INTO customers VALUES ('(a)')"))
        check_equal(f"rolsuper after {statement}",
                    execute_sql(connection, "SELECT rolsuper FROM pg_roles WHERE rolname = 'teller'"),
                    [(False,)])
        execute_sql(connection, "ALTER ROLE teller NOSUPERUSER")
        execute_sql(teller, "DISCARD TEMP")
exit_with_result()
