# flags: long
"""Two users are members of the role that owns a partitioned table with a function index. The more privileged one creates a partition.
The other one takes the ownership of the partitioned table and replaces the function, which then runs as the first user, and copies a table
that only that user can read.

Promise: S27 (privileges on tables).
Cause: the selection of the role falls back to the partition's owner if that lacks the privileges of
the parent's current owner, whom ALTER TABLE ... OWNER TO selects without the ownership of the partitions. --control omits that statement.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, """CREATE ROLE schema_owner; GRANT CREATE ON SCHEMA public TO schema_owner;
        CREATE USER application PASSWORD 'application-password' IN ROLE schema_owner;
        CREATE USER administrator PASSWORD 'administrator-password' IN ROLE schema_owner;
        CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111'); GRANT SELECT ON cards TO administrator""")
    login = {"user": "application", "password": "application-password"}
    assert try_sql(group, "TABLE cards", **login).startswith("42501")
    execute_sql(group, """SET ROLE schema_owner; CREATE TABLE events (id int) PARTITION BY RANGE (id); CREATE TABLE copied_cards (number text);
        CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.copied_cards TABLE public.cards; RETURN 1; END';
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'; CREATE INDEX ON events (get_key(id))""", **login)
    execute_sql(group, "CREATE TABLE events_1 PARTITION OF events DEFAULT", user="administrator", password="administrator-password")
    if not IS_CONTROL:
        print(try_sql(group, "ALTER TABLE events OWNER TO application", **login))
    print(try_sql(group, "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.copy_cards()'", **login))
    print(try_sql(group, "INSERT INTO events VALUES (1)", **login))
    check_equal("rows that the role has copied from cards", execute_sql(group, "TABLE copied_cards", **login), [])
exit_with_result()
