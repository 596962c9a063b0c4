"""An ordinary role owns a partitioned table, and an administrator has created one of its partitions, as a maintenance job does.
The role creates an index on its table that calls its own function. The function then runs as the superuser for each inserted row,
and copies a table that the role cannot read. ALTER TABLE refuses the same role with "must be owner of table". Release 0.4.0 is the same.
PostgreSQL 18 runs the function of an INSERT as the caller, and refuses it; it runs only the build of the index as the partition's owner.

Promise: S27 (privileges on tables).
Cause: CREATE INDEX on a partitioned table does not require the ownership of its partitions, and each partition's index runs its functions
as the owner of that partition.
--control gives the partition to the role.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, """CREATE USER application PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application;
                          CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111')""")
    login = {"user": "application", "password": "application-password"}
    execute_sql(group, "CREATE TABLE events (id int) PARTITION BY RANGE (id)", **login)
    execute_sql(group, "CREATE TABLE events_1 PARTITION OF events DEFAULT")
    if IS_CONTROL:
        execute_sql(group, "ALTER TABLE events_1 OWNER TO application")
    assert try_sql(group, "TABLE cards", **login).startswith("42501")
    execute_sql(group, """CREATE TABLE copied_cards (number text);
        CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.copied_cards TABLE public.cards; RETURN 1; END';
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.copy_cards(); END'""", **login)
    for statement in ["CREATE INDEX ON events (get_key(id))", "INSERT INTO events VALUES (1)"]:
        print(statement, try_sql(group, statement, **login))
    check_equal("rows that the role has copied from cards", execute_sql(group, "TABLE copied_cards", **login), [])
exit_with_result()
