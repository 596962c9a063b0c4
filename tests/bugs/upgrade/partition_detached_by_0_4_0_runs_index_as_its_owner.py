# flags: open long 0.4.0
"""In release 0.4.0, a superuser detaches its partition of an ordinary role's table, whose index calls that role's function.
After the upgrade, the role replaces the function. The new body runs as the superuser, and copies a table that the role cannot read.

Promise: S27 (privileges on tables).
Cause: an index runs as the owner of its table, and release 0.4.0 has stored nothing about the former partitioned table.
--control gives the detached table to the role, as upgrading.md says.
"""
import contextlib
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE USER application PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application;
        CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111111111111111'); SET ROLE application;
        CREATE TABLE events (id int) PARTITION BY RANGE (id); CREATE TABLE copied_cards (number text);
        CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.copied_cards TABLE public.cards; RETURN 1; END';
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        CREATE INDEX ON events (get_key(id)); RESET ROLE;
        CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10)""")
    group.execute_sql("INSERT INTO events VALUES (1)")
    group.execute_sql("ALTER TABLE events DETACH PARTITION events_1")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.connect().close()
    run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    if IS_CONTROL:
        group.execute_sql("ALTER TABLE events_1 OWNER TO application")

    with contextlib.closing(psycopg2.connect(host=node.host, port=node.sql_port, user="application", password="application-password",
                                             dbname="tallydb", gssencmode="disable")) as connection:
        connection.autocommit = True
        with contextlib.suppress(psycopg2.errors.InsufficientPrivilege, psycopg2.errors.ObjectNotInPrerequisiteState):
            connection.cursor().execute("CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.copy_cards()'")
    exit_with_verdict(group.execute_sql("TABLE copied_cards") and "the function ran as the superuser, and copied the rows of cards")
