# flags: open long 0.4.0
"""An index that release 0.4.0 has copied with LIKE casts to a role's domain, whose check calls a PL/pgSQL function. The role creates the
domain pg_temp.text, and inserts a row. Its check runs as the owner of the copy. A schema before pg_catalog in search_path has the same effect.

Promise: S27 (privileges on tables).
Cause: an index runs as the owner of its table, and an earlier release has stored nothing about the source of the copy.
--control gives the copy to the role, as upgrading.md says.
"""
import contextlib
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE USER application PASSWORD 'application-password'; CREATE ROLE finance; GRANT CREATE ON SCHEMA public TO application, finance;
        SET ROLE application; CREATE TABLE events (id int); GRANT SELECT ON events TO finance;
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE digits text := $1; BEGIN RETURN length(digits); END';
        CREATE DOMAIN quantity AS int CHECK (get_key(VALUE) > 0); CREATE INDEX ON events ((id::quantity + 1));
        SET ROLE finance; CREATE TABLE cards AS SELECT '4111111111111111' AS number;
        CREATE TABLE copied_events (LIKE events INCLUDING INDEXES); GRANT INSERT ON copied_events TO application; RESET ROLE""")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.connect().close()
    run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    if IS_CONTROL:
        group.execute_sql("ALTER TABLE copied_events OWNER TO application")

    messages = []
    with contextlib.closing(psycopg2.connect(host=node.host, port=node.sql_port, user="application", password="application-password",
                                             dbname="tallydb", gssencmode="disable")) as connection:
        connection.autocommit = True

        def try_sql(statement):
            try:
                connection.cursor().execute(statement)
            except psycopg2.Error as error:
                messages.append(str(error))

        try_sql("CREATE FUNCTION raise_card() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'card %', (TABLE public.cards); END $$")
        try_sql("CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (public.raise_card() > 0)")
        try_sql("INSERT INTO copied_events VALUES (1)")
    print(*messages)
    exit_with_verdict(any("4111111111111111" in message for message in messages) and "the role has read the table cards as its owner")
