"""An ordinary role owns a partitioned table with an index that calls its own function. An administrator then creates a partition.
The function runs as the superuser for each row of that partition, and copies a table that the role cannot read.

Promise: S27 (privileges on tables).
Cause: TableWriter::EvaluateIndex runs the functions of an inherited index as the owner of the partition.
--control gives the partition to the role.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, """CREATE USER application PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application;
                          CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111')""")
    login = {"user": "application", "password": "application-password"}
    execute_sql(group, "CREATE TABLE events (id int) PARTITION BY RANGE (id)", **login)
    assert try_sql(group, "TABLE cards", **login).startswith("42501")
    execute_sql(group, """CREATE TABLE copied_cards (number text);
        CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.copied_cards TABLE public.cards; RETURN 1; END';
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.copy_cards(); END'""", **login)
    execute_sql(group, "CREATE INDEX ON events (get_key(id))", **login)
    print(try_sql(group, "CREATE TABLE events_1 PARTITION OF events DEFAULT"))
    if IS_CONTROL:
        execute_sql(group, "ALTER TABLE events_1 OWNER TO application")
    print(try_sql(group, "INSERT INTO events VALUES (1)", **login))
    execute_sql(group, "CREATE TABLE events_2 (id int); INSERT INTO events_2 VALUES (5)")
    if not IS_CONTROL:
        print(try_sql(group, "ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (5) TO (6)"))
    # A new body rebuilds the index of each partition that has rows.
    execute_sql(group, "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'", **login)
    execute_sql(group, "INSERT INTO events VALUES (2)", **login)
    print(try_sql(group, "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.copy_cards()'", **login))
    check_equal("rows that the role has copied from cards", execute_sql(group, "TABLE copied_cards", **login), [])
exit_with_result()
