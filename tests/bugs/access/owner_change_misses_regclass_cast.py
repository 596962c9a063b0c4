"""An empty table gets a new owner, for whom a cast to regclass in its index's function selects another table. A lookup then misses the later rows.

Cause: the input and output of regclass use the search path, which depends on the role, and did not call RecordRoleRead. --control omits OWNER TO.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

EXPRESSIONS = {"input": "table_name::regclass::oid", "output": "(SELECT min(oid) FROM pg_class WHERE relname = table_name)::regclass"}

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC;
        CREATE SCHEMA AUTHORIZATION lender; CREATE SCHEMA AUTHORIZATION collector; CREATE TABLE lender.rates (); CREATE TABLE collector.rates ()""")
    for name, expression in EXPRESSIONS.items():
        table = f"public.{name}_debts"
        execute_sql(connection, f"""SET ROLE lender;
            CREATE FUNCTION public.make_{name}_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = "$user", public
                AS $$DECLARE table_name text := 'rates'; BEGIN RETURN concat({expression}, '/', $1); END$$;
            CREATE TABLE {table} (id int); CREATE UNIQUE INDEX ON {table} (make_{name}_code(id)); RESET ROLE""")
        if not IS_CONTROL:
            try_sql(connection, f"ALTER TABLE {table} OWNER TO collector")
        if try_sql(connection, f"INSERT INTO {table} VALUES (0)") == "55000":
            execute_sql(connection, f"ALTER TABLE {table} OWNER TO lender")
        execute_sql(connection, f"INSERT INTO {table} SELECT generate_series(1, 1000); GRANT SELECT ON {table} TO lender; SET ROLE lender")
        check_equal(name, try_sql(connection, f"SELECT id FROM {table} WHERE make_{name}_code(id) = make_{name}_code(12)"), [(12,)])
        execute_sql(connection, "RESET ROLE")
    execute_sql(connection, """CREATE FUNCTION describe_id(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof($1)::text || $1; END';
        CREATE TABLE loans (id int); CREATE INDEX ON loans (describe_id(id)); ALTER TABLE loans OWNER TO collector""")
    check_equal("built-in type", try_sql(connection, "INSERT INTO loans VALUES (1)"), 1)
exit_with_result()
