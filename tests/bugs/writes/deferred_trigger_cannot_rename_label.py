# flags: open
"""A deferred trigger that renames a label of an enum in its own table fails with 55006. PostgreSQL 15 and 0.2.0 commit.

Cause: OpenTableGuard (src/sql/session/schema_command.cc) refuses the rewrite of a table with a running event.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

COLUMN_TYPE = "text" if "--control" in sys.argv else "payment_state"
with open_database(23000) as connect:
    connection = connect()
    execute_sql(connection, f"""CREATE TYPE payment_state AS ENUM ('open', 'paid'); CREATE TABLE payments (state {COLUMN_TYPE});
        CREATE FUNCTION rename_label() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN ALTER TYPE payment_state RENAME VALUE 'paid' TO 'settled'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER rename_label AFTER INSERT ON payments INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION rename_label()""")
    check_equal("inserted row count", try_sql(connection, "INSERT INTO payments VALUES ('open')"), 1)
exit_with_result()
