# flags: long
"""An administrator creates a partition of an ordinary role's table, whose index calls that role's function, and later detaches it.
The role then replaces the function. The rebuild of the index runs the new body as the superuser, and copies a table that the role
cannot read.

Promise: S27 (privileges on tables).
Cause: the selection of the role uses the parent's owner only while the table is a partition, and DETACH
PARTITION leaves it the index. --control omits DETACH PARTITION.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, """CREATE USER application PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application;
                          CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111')""")
    login = {"user": "application", "password": "application-password"}
    assert try_sql(group, "TABLE cards", **login).startswith("42501")
    execute_sql(group, """CREATE TABLE events (id int) PARTITION BY RANGE (id); CREATE TABLE copied_cards (number text);
        CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.copied_cards TABLE public.cards; RETURN 1; END';
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'""", **login)
    execute_sql(group, "CREATE INDEX ON events (get_key(id))", **login)
    execute_sql(group, "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10)")
    execute_sql(group, "INSERT INTO events VALUES (1)", **login)
    if not IS_CONTROL:
        execute_sql(group, "ALTER TABLE events DETACH PARTITION events_1")
    print(try_sql(group, "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.copy_cards()'", **login))
    check_equal("rows that the role has copied from cards", execute_sql(group, "TABLE copied_cards", **login), [])
exit_with_result()
