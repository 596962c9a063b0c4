# flags: open
"""The owner of a subscribed table, an ordinary role, runs its own function as the superuser, and so becomes one.

The table has a local column whose default casts text to an array of a domain. The applier evaluates that domain's check,
which calls the owner's function, as the first administrator. Built-in functions in a default also run as that role:
`current_user` stores its name, and `setval` changes a sequence on which the owner has no privilege.
PostgreSQL 18 runs all of them as the table's owner.

Promises: S26 (only a superuser makes a superuser), S27, S159 (`run_as_owner = true` is refused, so code runs as the table's owner).
Cause: ApplyTarget::RunWrite (src/sql/session/apply/table_applier.cc) calls RunAsOwner only if `routine_calls` is not
empty. That list has neither built-in functions nor the checks that a text conversion evaluates at run time.
--control adds a CHECK that calls a user function to each table, so that `routine_calls` is not empty.
"""
from access_controls_support import (IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, format_connection_string,
                                     open_session, run_group, wait_for_subscription)

OWNER_OBJECTS = """
    CREATE FUNCTION is_valid(integer) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    CREATE FUNCTION check_tag() RETURNS boolean LANGUAGE plpgsql AS $$
    BEGIN
      INSERT INTO public.copied_cards SELECT number FROM public.cards;
      ALTER ROLE application SUPERUSER;
      RETURN true;
    END $$;
    CREATE DOMAIN tag AS text CHECK (public.check_tag());
    CREATE TABLE copied_cards (number text)"""
LOCAL_COLUMNS = {"tagged": "tags tag[] DEFAULT ('{new}'::text)::tag[]", "authored": "author text DEFAULT current_user",
                 "numbered": "number bigint DEFAULT setval('invoice_numbers', 777)"}

with run_group() as source, run_group() as target:
    publisher, administrator = open_session(source), open_session(target)
    execute_checked(administrator, f"""
        CREATE USER application PASSWORD '{PASSWORD}'; GRANT CREATE ON SCHEMA public TO application;
        CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111'); CREATE SEQUENCE invoice_numbers""")
    owner = open_session(target, "application")
    execute_checked(owner, OWNER_OBJECTS)
    assert owner.execute("TABLE cards").sqlstate == "42501"
    for table, column in LOCAL_COLUMNS.items():
        execute_checked(publisher, f"CREATE TABLE {table} (id integer PRIMARY KEY); CREATE PUBLICATION {table} FOR TABLE {table}")
        execute_checked(publisher, f"INSERT INTO {table} VALUES (1)")
        check = "CHECK (is_valid(id))" if IS_CONTROL else ""
        execute_checked(owner, f"CREATE TABLE {table} (id integer PRIMARY KEY {check}, {column})")
        execute_checked(administrator, f"CREATE SUBSCRIPTION s CONNECTION '{format_connection_string(source)}' PUBLICATION {table}")
        print(table, wait_for_subscription(administrator))
        execute_checked(administrator, "DROP SUBSCRIPTION s")
    observations = {
        "the role application is a superuser": "SELECT rolname FROM pg_roles WHERE rolname = 'application' AND rolsuper",
        "the role application has copied the table cards": "TABLE copied_cards",
        "DEFAULT current_user is not the owner": "SELECT author FROM authored WHERE author <> 'application'",
        "setval has changed the administrator's sequence": "SELECT last_value FROM invoice_numbers WHERE last_value <> 1"}
    exit_with_failures([f"{symptom}: {rows}" for symptom, query in observations.items()
                        if (rows := execute_checked(administrator, query))])
