"""A dump must restore a default and a view whose array literal has a domain check that reads a table.

Cause: DDL ran that check while the lookup table was still empty. Release 0.3.0 passes, and PostgreSQL 15 loses the table.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, open_release_group
from upgraded_dump_support import run_client

with open_release_group(NEW_EXECUTABLE, 23000) as source, open_release_group(NEW_EXECUTABLE, 23100) as target:
    execute_sql(source.connect(), """
        CREATE TABLE currencies AS SELECT 'USD' AS code;
        CREATE FUNCTION is_currency(text) RETURNS boolean STABLE LANGUAGE sql
            AS 'SELECT EXISTS (SELECT FROM public.currencies WHERE code = $1)';
        CREATE DOMAIN currency AS text CHECK (is_currency(VALUE));
        CREATE TABLE merchants (id int, accepted_currencies currency[] DEFAULT '{USD}');
        CREATE VIEW default_currencies AS SELECT '{USD}'::currency[];
        INSERT INTO merchants VALUES (1)""")
    run_client(target, ["psql", "-Xq"], run_client(source, ["pg_dump"]))
    # The last insertion violates the domain, and must store no row.
    for statement in ["TABLE merchants", "TABLE default_currencies",
                      "DELETE FROM currencies; INSERT INTO merchants VALUES (2)"]:
        check_equal(statement, try_sql(target.connect(), statement), try_sql(source.connect(), statement))
    check_equal("ids of merchants", try_sql(target.connect(), "SELECT id FROM merchants"), [(1,)])
exit_with_result()
