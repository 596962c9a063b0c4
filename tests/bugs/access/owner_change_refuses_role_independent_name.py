"""An index's function prints or resolves a name whose result is the same for every role. After OWNER TO of the empty table, each INSERT fails
with 55000. With rows, OWNER TO fails. Release 0.4.0 and PostgreSQL accept both.

Promise: only a function that examines the current role is refused under a new owner (docs/partitioning.md).
Cause: SessionContext::ResolveObjectName, FormatObjectName and AddNameLookup call RecordRoleRead also for a qualified name, a built-in type,
or a search path without "$user". --control omits OWNER TO.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

EXPRESSIONS = {"enum": "pg_typeof('open'::public.debt_state)", "qualified": "to_regclass('public.rates')::oid", "built_in": "to_regtype('int4')"}

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, "CREATE ROLE collector; CREATE TYPE debt_state AS ENUM ('open'); CREATE TABLE rates ()")
    for name, expression in EXPRESSIONS.items():
        execute_sql(connection, f"""CREATE FUNCTION make_{name}_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = public
                AS $$BEGIN RETURN concat({expression}, '/', $1); END$$;
            CREATE TABLE {name}_debts (id int); CREATE UNIQUE INDEX ON {name}_debts (make_{name}_code(id))""")
        if not IS_CONTROL:
            execute_sql(connection, f"ALTER TABLE {name}_debts OWNER TO collector")
        check_equal(f"INSERT with {name=}", try_sql(connection, f"INSERT INTO {name}_debts VALUES (1)"), 1)
exit_with_result()
