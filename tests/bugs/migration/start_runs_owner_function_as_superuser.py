# flags: postgresql18
"""An ordinary role owns a table with a check that calls its function. `migrate start` to PostgreSQL evaluates that check on the group in the
operator's superuser session, so the function copies a table that its owner cannot read.

Promise: S27 (privileges on tables); the changelog's fix for an untrusted owner of a subscribed table.
Cause: CheckApplierExpressions (src/cli/migration_checks.cc) runs each check, index expression, generated column and, since 52ff550e, domain
check for a sample row, without changing the role, and commits. --control migrates to a group, for which no expression is evaluated.
"""
from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_group() if IS_CONTROL else open_postgresql(18) as target:
    for side in (source, target):
        side.execute_sql("CREATE USER application PASSWORD 'application-password'")
    source.execute_sql("""GRANT CREATE ON SCHEMA public TO application;
        CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('4111111111111111')""")
    application = Database(source.server, user="application", password="application-password")
    assert application.try_sql("TABLE cards").startswith("42501")
    application.execute_sql("""CREATE TABLE copied_cards (number text PRIMARY KEY);
        CREATE FUNCTION is_valid(amount int) RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
            IF has_table_privilege('public.cards', 'SELECT') THEN INSERT INTO public.copied_cards TABLE public.cards ON CONFLICT DO NOTHING; END IF;
            RETURN amount > 0; END$$;
        CREATE TABLE payments (amount int PRIMARY KEY CHECK (is_valid(amount))); INSERT INTO payments VALUES (1)""")
    try_migrate("start", source, target)
    check_equal("rows that the role has copied from cards", application.execute_sql("TABLE copied_cards"), [])
exit_with_result()
