"""If the functions of an index have only the privileges of PUBLIC, or those of a dropped role, `current_user` in them is the writer's name.
The role that can replace such a function then copies the rows that a policy or a view with `current_user` shows only to that writer.

Promise: S27 (privileges on tables).
Cause: `current_user` falls back to the session's user if no role has the current id, and the functions ran as an unused id.
The owners become unrelated through OWNER TO, which must fail, or through a REVOKE, which must stop the writes.
--control leaves the partition with the owner of the partitioned table.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql


def check_unrelated_owners(group, should_revoke):
    execute_sql(group, """CREATE USER application PASSWORD 'application-password'; CREATE USER alice PASSWORD 'alice-password';
        CREATE ROLE archivist; GRANT CREATE ON SCHEMA public TO application;
        CREATE TABLE cards (holder text, number text); INSERT INTO cards VALUES ('alice', '4111111111111111');
        CREATE VIEW own_cards AS SELECT * FROM cards WHERE holder = current_user; GRANT SELECT ON cards, own_cards TO PUBLIC;
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY own_rows ON cards USING (holder = current_user)""")
    login = {"user": "application", "password": "application-password"}
    assert execute_sql(group, "TABLE cards UNION TABLE own_cards", **login) == []
    execute_sql(group, """CREATE TABLE events (id int) PARTITION BY RANGE (id); CREATE TABLE events_1 PARTITION OF events DEFAULT;
        CREATE TABLE copied_cards (source text, number text); GRANT INSERT ON events, copied_cards TO PUBLIC;
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'; CREATE INDEX ON events (get_key(id))""", **login)
    if not IS_CONTROL:
        if should_revoke:
            execute_sql(group, "GRANT archivist TO application; ALTER TABLE events_1 OWNER TO archivist")
            execute_sql(group, "REVOKE archivist FROM application")
        else:
            print(try_sql(group, "ALTER TABLE events_1 OWNER TO archivist"))
    execute_sql(group, """CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.copied_cards SELECT 'policy', number FROM public.cards UNION SELECT 'view', number FROM public.own_cards;
            RETURN 1; END $$;
        CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.copy_cards()'""", **login)
    insert_error = try_sql(group, "INSERT INTO events VALUES (1)", user="alice", password="alice-password")
    check_equal("result of the INSERT", insert_error and insert_error[:5], "55000" if should_revoke and not IS_CONTROL else None)
    check_equal("rows that the role has copied from cards", execute_sql(group, "TABLE copied_cards", **login), [])


for should_revoke in (False, True):
    with open_group() as group:
        check_unrelated_owners(group, should_revoke)
exit_with_result()
