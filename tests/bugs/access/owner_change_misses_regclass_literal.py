"""An index's function has the literal 'rates'::regclass, which selects another table under the new owner. OWNER TO succeeds, and the unique
index accepts a duplicate.

Promise: a unique index accepts no duplicate.
Cause: type_coercer.cc resolved a literal during the analysis, without RecordRoleRead. --control omits OWNER TO.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

EXPRESSIONS = {
    "literal": "'rates'::regclass::oid",
    "type": "'rates'::regtype::oid",
    "routine": "'get_rate(int)'::regprocedure::oid",
    "subquery": "(SELECT count(*) FROM pg_class WHERE oid = 'rates'::regclass AND relowner = 'lender'::regrole)",
    "callee": "get_rates_oid()",
    "dynamic": "query_rates_oid()",
    "privilege": "has_table_privilege('lender', 'rates', 'SELECT')",
    "description": "pg_describe_object('pg_class'::regclass, (SELECT min(oid) FROM pg_class WHERE relname = 'rates'), 0)",
    "signature": "pg_get_function_arguments('public.get_rate_id'::regproc)"}
ROLE_INDEPENDENT_EXPRESSIONS = {"qualified": "'public.fees'::regclass::oid", "shared": "'fees'::regclass::oid, 'int'::regtype::oid"}

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC;
        CREATE SCHEMA AUTHORIZATION lender; CREATE SCHEMA AUTHORIZATION collector;
        CREATE TABLE lender.rates (id serial); CREATE TABLE collector.rates (id serial); GRANT SELECT ON lender.rates TO lender;
        CREATE TABLE fees (id int);
        CREATE FUNCTION lender.get_rate(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION collector.get_rate(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION get_rate_id(lender.rates) RETURNS int LANGUAGE sql AS 'SELECT 1';
        SET ROLE lender;
        CREATE FUNCTION public.get_rates_oid() RETURNS oid IMMUTABLE LANGUAGE sql AS $$SELECT 'rates'::regclass::oid$$;
        CREATE FUNCTION public.query_rates_oid(OUT result oid) IMMUTABLE LANGUAGE plpgsql
            AS $$BEGIN EXECUTE 'SELECT ''rates''::regclass::oid' INTO result; END$$; RESET ROLE""")
    for name, expression in (EXPRESSIONS | ROLE_INDEPENDENT_EXPRESSIONS).items():
        table = f"public.{name}_debts"
        execute_sql(connection, f"""SET ROLE lender;
            CREATE FUNCTION public.make_{name}_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = "$user", public
                AS $$BEGIN RETURN concat({expression}, '/', $1); END$$;
            CREATE TABLE {table} AS SELECT 1 AS id; CREATE UNIQUE INDEX ON {table} (make_{name}_code(id)); RESET ROLE""")
        if not IS_CONTROL:
            result = try_sql(connection, f"ALTER TABLE {table} OWNER TO collector")
            check_equal(f"OWNER TO with {name=}", result, "55000" if name in EXPRESSIONS else -1)
        check_equal(f"duplicate with {name=}", try_sql(connection, f"INSERT INTO {table} VALUES (1)"), "23505")

    # No row reaches the literal during OWNER TO, and each write after the first has a cached plan.
    execute_sql(connection, """SET ROLE lender; CREATE TABLE public.empty_debts (id int);
        CREATE UNIQUE INDEX ON empty_debts (make_literal_code(id)); RESET ROLE""")
    if not IS_CONTROL:
        execute_sql(connection, "ALTER TABLE empty_debts OWNER TO collector")
    for row_id in range(3):
        check_equal(f"INSERT of {row_id=}", try_sql(connection, f"INSERT INTO empty_debts VALUES ({row_id})"), 1 if IS_CONTROL else "55000")
exit_with_result()
