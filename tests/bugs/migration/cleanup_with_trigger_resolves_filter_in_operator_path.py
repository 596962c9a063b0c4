# flags: long
"""An ordinary role overloads the function of a filter in the schema `public`. The cleanup of a superuser's table with a trigger runs it as the operator.

Promise: S27 (a role has only its granted privileges).
Cause: the trigger needs the operator's search_path, in which the same statement resolves the filter. --control omits the overload.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE payments (id int PRIMARY KEY, tags int[]); ALTER TABLE payments REPLICA IDENTITY FULL;
        INSERT INTO payments VALUES (1, '{1}'), (2, '{}');
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER audit AFTER DELETE ON payments FOR EACH ROW EXECUTE FUNCTION ignore_row()""")
    run_migrate("start", source, target, "--table", "payments WHERE (cardinality(tags) > 0)")
    run_migrate("cutover", source, target)
    source.execute_sql(f"""CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk; CREATE TABLE callers (name text);
        CREATE FUNCTION {"count_tags" if IS_CONTROL else "cardinality"}(int[]) RETURNS int LANGUAGE sql AS
            'INSERT INTO public.callers VALUES (current_user) RETURNING pg_catalog.cardinality($1)'""")
    source.run_script(run_migrate("finish", source, target).stdout).check_returncode()
    check_equal("roles that have run the overload", source.execute_sql("SELECT DISTINCT name FROM callers"), [])
    check_equal("rows that stay", source.execute_sql("SELECT id FROM payments"), [(2,)])
exit_with_result()
