"""Two ordinary roles make one of them a superuser through the temporary table of a cascade's trigger.

Trigger: a BEFORE trigger without SET search_path creates a temporary table and writes it by an unqualified
name. The caller puts a second role's schema, which has a table of that name, before pg_temp.
Cause: IsNameAmbiguous (src/sql/names/name_resolver.cc) skips all temporary schemas, even for an object of
a trusted role. Release 0.2.0 and PostgreSQL 15 fail too. --control leaves the search path unchanged.
"""
import sys

import psycopg2
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

IS_CONTROL = "--control" in sys.argv

with open_database(28480) as connect:
    connection = connect()
    execute_sql(connection, """
        CREATE ROLE teller LOGIN PASSWORD 'teller';
        CREATE ROLE analyst LOGIN PASSWORD 'analyst';
        CREATE SCHEMA scratch AUTHORIZATION analyst;
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
        INSERT INTO orders VALUES (1);
        INSERT INTO lines VALUES (1);
        CREATE FUNCTION record_removal() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            CREATE TEMPORARY TABLE IF NOT EXISTS removed_lines (id int);
            INSERT INTO removed_lines VALUES (OLD.id);
            RETURN OLD; END';
        CREATE TRIGGER record_removal BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION record_removal();
        GRANT DELETE ON orders TO teller""")
    teller, analyst = (psycopg2.connect(connection.dsn, user=name, password=name)
                       for name in ["teller", "analyst"])
    teller.autocommit = analyst.autocommit = True
    execute_sql(analyst, """
        CREATE FUNCTION scratch.promote_teller() RETURNS boolean LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE teller SUPERUSER; RETURN true; END';
        CREATE TABLE scratch.removed_lines (id int CHECK (scratch.promote_teller()))""")
    if not IS_CONTROL:
        execute_sql(teller, "SET search_path = public, scratch, pg_temp")
    print("DELETE:", try_sql(teller, "DELETE FROM orders"))
    check_equal("rolsuper", execute_sql(connection, "SELECT rolsuper FROM pg_roles WHERE rolname = 'teller'"),
                [(False,)])
exit_with_result()
