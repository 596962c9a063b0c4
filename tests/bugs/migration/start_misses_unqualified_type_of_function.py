# flags: long
"""A check calls a function that names a user's type or table without a schema, in `CAST (... AS type)`, a `DECLARE` section or a `FROM` list.
`start` and `cutover` accept the table, although it has rows. PostgreSQL then applies no change of the group, and the return fails.

Promise: docs/migration.md (`start` refuses such a function); O130 (the old side has every later write, and a cutover returns to it).
Cause: InferObjectKind (src/cli/migration_functions.cc) knows a type only after `::`, and a table only after FROM or JOIN. a97c339f has removed
the evaluation for a sample row, which detected these. --control gives the function its own search_path.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

BODIES = ["BEGIN RETURN CAST(code AS currency) IS NOT NULL; END",
          "DECLARE parsed currency := code; BEGIN RETURN parsed IS NOT NULL; END",
          "DECLARE parsed limits.name%TYPE := code; BEGIN RETURN parsed IS NOT NULL; END",
          "BEGIN RETURN NOT EXISTS (SELECT FROM public.limits a, limits b WHERE a.name = code); END"]

for body in BODIES:
    with open_postgresql() as source, open_group() as target:
        source.execute_sql(f"""CREATE TYPE currency AS ENUM ('EUR', 'USD'); CREATE TABLE limits (name text PRIMARY KEY);
            CREATE FUNCTION is_currency(code text) RETURNS bool STABLE LANGUAGE plpgsql {'SET search_path = public' if IS_CONTROL else ''}
                AS $${body}$$;
            CREATE TABLE payments (id int PRIMARY KEY, code text CHECK (is_currency(code))); INSERT INTO payments VALUES (1, 'EUR')""")
        if "SET search_path" in try_migrate("start", source, target, "--accept-byte-order").stderr:
            continue
        run_migrate("cutover", source, target)
        target.execute_sql("INSERT INTO payments VALUES (2, 'USD')")
        check_equal(f"exit code of the return for {body}", try_migrate("cutover", target, source, "--timeout", "3").returncode, 0)
exit_with_result()
