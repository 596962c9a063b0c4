"""An ordinary role's IMMUTABLE function returns a NOT NULL domain, and an index calls it with constants. `migrate start` to PostgreSQL fails.

Promise: O123, O124.
Cause: the inert body of FormatDdlGuard returns NULL, and the guard suspends only the CHECK constraints of domains. --control omits NOT NULL.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_postgresql() as target:
    target.execute_sql("CREATE ROLE application")
    source.execute_sql(f"""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
        CREATE DOMAIN currency AS text {"" if IS_CONTROL else "NOT NULL"};
        CREATE FUNCTION get_home_currency() RETURNS currency IMMUTABLE LANGUAGE sql AS $$SELECT 'EUR'::public.currency$$;
        CREATE TABLE payments (id int PRIMARY KEY, unit currency); CREATE INDEX ON payments (id) WHERE unit <> get_home_currency()""")
    check_equal("exit code of start", try_migrate("start", source, target).returncode, 0)
    query = "SELECT typnotnull FROM pg_type WHERE typname = 'currency'"
    check_equal("whether the domain is NOT NULL", target.execute_sql(query), [(not IS_CONTROL,)])
exit_with_result()
