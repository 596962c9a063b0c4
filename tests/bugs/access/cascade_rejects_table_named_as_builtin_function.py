"""A cascading DELETE fails with 42501, because the audit table of its trigger is named log.

Trigger: a third role owns the table, and the BEFORE trigger has no SET search_path.
Cause: IsNameAmbiguous (src/sql/names/name_resolver.cc) counts the built-in function log in the lookup of
a relation, which cannot resolve to a function. Release 0.2.0 passes.
--control names the table audit_log. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

TABLE_NAME = "audit_log" if "--control" in sys.argv else "log"

with open_database(28520) as connect:
    connection = connect()
    execute_sql(connection, f"""
        CREATE ROLE teller;
        CREATE ROLE auditor;
        CREATE TABLE {TABLE_NAME} (id int);
        ALTER TABLE {TABLE_NAME} OWNER TO auditor;
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
        INSERT INTO orders VALUES (1);
        INSERT INTO lines VALUES (1);
        CREATE FUNCTION record_removal() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO {TABLE_NAME} VALUES (OLD.id); RETURN OLD; END';
        CREATE TRIGGER record_removal BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION record_removal();
        GRANT DELETE ON orders TO teller""")
    execute_sql(connection, "SET ROLE teller")
    check_equal("deleted row count", try_sql(connection, "DELETE FROM orders"), 1)
exit_with_result()
