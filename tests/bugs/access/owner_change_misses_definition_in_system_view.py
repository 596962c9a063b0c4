"""An index's function reads pg_views.definition or pg_policies.qual, whose text depends on the owner's path. After OWNER TO, a duplicate is accepted.

Promise (partitioning.md): OWNER TO fails with 55000 if the former owner's search path gives another result, as it does for pg_get_viewdef.
Cause: these system views formatted their text without RecordSearchPathRead. --control omits OWNER TO.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

QUERIES = {"view": "SELECT definition FROM pg_views WHERE viewname = 'all_rates'", "policy": "SELECT qual FROM pg_policies",
           "materialized": "SELECT definition FROM pg_matviews", "index": "SELECT indexdef FROM pg_indexes WHERE tablename = 'fees'"}

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC;
        CREATE SCHEMA AUTHORIZATION lender; CREATE TABLE lender.rates (id int); CREATE VIEW all_rates AS TABLE lender.rates;
        CREATE TABLE fees (id int); CREATE POLICY has_rate ON fees USING (id IN (TABLE lender.rates));
        CREATE MATERIALIZED VIEW stored_rates AS TABLE lender.rates; CREATE TYPE lender.grade AS ENUM ('low');
        ALTER TABLE fees ADD grade lender.grade; CREATE INDEX ON fees (id) WHERE grade = 'low'""")
    for name, query in QUERIES.items():
        table = f"public.{name}_debts"
        execute_sql(connection, f"""SET ROLE lender;
            CREATE FUNCTION public.make_{name}_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = "$user", public
                AS $$BEGIN RETURN concat(({query}), '/', $1); END$$;
            CREATE TABLE {table} AS SELECT 1 AS id; CREATE UNIQUE INDEX ON {table} (make_{name}_code(id)); RESET ROLE""")
        if not IS_CONTROL:
            print(try_sql(connection, f"ALTER TABLE {table} OWNER TO collector"))
        check_equal(f"duplicate with {name=}", try_sql(connection, f"INSERT INTO {table} VALUES (1)"), "23505")
    # The rows of pg_class are equal under both paths.
    execute_sql(connection, """SET ROLE lender;
        CREATE FUNCTION public.add_count(int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql SET search_path = "$user", public
            AS $$BEGIN RETURN $1 + (SELECT count(*) FROM pg_class WHERE relname = 'rates'); END$$;
        CREATE TABLE public.loans AS SELECT 1 AS id; CREATE UNIQUE INDEX ON public.loans (add_count(id)); RESET ROLE;
        ALTER TABLE public.loans OWNER TO collector""")
    check_equal("INSERT with pg_class", try_sql(connection, "INSERT INTO loans VALUES (2)"), 1)
exit_with_result()
