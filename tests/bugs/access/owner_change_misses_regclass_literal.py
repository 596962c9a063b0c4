# flags: open
"""An index's function has the literal 'rates'::regclass, which selects another table under the new owner. OWNER TO succeeds, and the unique
index accepts a duplicate.

Promise: a unique index accepts no duplicate.
Cause: type_coercer.cc resolves a literal during the analysis, without RecordRoleRead. --control omits OWNER TO.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

EXPRESSIONS = {"literal": "'rates'::regclass::oid"}

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC;
        CREATE SCHEMA AUTHORIZATION lender; CREATE SCHEMA AUTHORIZATION collector;
        CREATE TABLE lender.rates (id serial); CREATE TABLE collector.rates (id serial)""")
    for name, expression in EXPRESSIONS.items():
        table = f"public.{name}_debts"
        execute_sql(connection, f"""SET ROLE lender;
            CREATE FUNCTION public.make_{name}_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = "$user", public
                AS $$BEGIN RETURN concat({expression}, '/', $1); END$$;
            CREATE TABLE {table} AS SELECT 1 AS id; CREATE UNIQUE INDEX ON {table} (make_{name}_code(id)); RESET ROLE""")
        if not IS_CONTROL:
            try_sql(connection, f"ALTER TABLE {table} OWNER TO collector")
        check_equal(f"duplicate with {name=}", try_sql(connection, f"INSERT INTO {table} VALUES (1)"), "23505")
exit_with_result()
