# flags: open long 0.4.0
"""In release 0.4.0, a superuser copies an ordinary role's table with LIKE. The index of the copy calls that role's function. Under the new
release, the role replaces the function, or adds an overload or a domain constraint. That code then runs as the superuser.

Promise: S27 (privileges on tables). The table's owner can still make such a change, and allows it for others by creating the index again.
--control omits the role's changes.
"""
import contextlib
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

REPLACEMENT = "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.add_fee($1) + {}'"
OVERLOAD = "CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7'"
DOMAIN_CHANGES = ["BEGIN; ALTER DOMAIN amount ADD CHECK (add_fee(VALUE) > 0)", "ALTER DOMAIN quantity ADD CHECK (add_fee(VALUE) > 0)",
                  "CREATE OR REPLACE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 1'"]
ORDINARY_CHANGES = "ALTER DOMAIN amount SET DEFAULT 1; GRANT EXECUTE ON FUNCTION get_key, is_valid TO PUBLIC; CREATE TABLE notes (); DROP TABLE notes"


def is_accepted(node, statement):
    with contextlib.closing(psycopg2.connect(host=node.host, port=node.sql_port, user="application", password="application-password",
                                             dbname="tallydb", gssencmode="disable")) as connection:
        connection.autocommit = True
        try:
            connection.cursor().execute(statement)
        except (psycopg2.errors.InsufficientPrivilege, psycopg2.errors.ObjectNotInPrerequisiteState):
            return False
        return True


def check_changes_are_refused(node, stage):
    for statement in [] if IS_CONTROL else [REPLACEMENT.format(1), OVERLOAD, f"{OVERLOAD}; SELECT add_event()", *DOMAIN_CHANGES]:
        if is_accepted(node, statement):
            exit_with_verdict(f"{stage}, the role has run {statement}")
    if not is_accepted(node, ORDINARY_CHANGES):
        exit_with_verdict(f"{stage}, DDL that adds no code fails")


with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE USER application PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application;
        SET ROLE application; CREATE TABLE events (id int);
        CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
        CREATE DOMAIN amount AS int; CREATE DOMAIN quantity AS int CHECK (is_valid(VALUE));
        CREATE FUNCTION add_fee(bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::public.amount::int';
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.add_fee($1)';
        CREATE INDEX ON events (get_key(id)); CREATE INDEX ON events ((id::quantity + 1));
        RESET ROLE; CREATE TABLE copied_events (LIKE events INCLUDING INDEXES);
        CREATE FUNCTION add_event() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO public.copied_events VALUES (1)'""")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.connect().close()
    check_changes_are_refused(node, "before the finalization")
    run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    check_changes_are_refused(node, "after the finalization")
    group.execute_sql("REINDEX TABLE copied_events")
    group.execute_sql(REPLACEMENT.format(2))
    check_changes_are_refused(node, "after REINDEX")
    group.execute_sql("DROP INDEX copied_events_get_key_idx; CREATE INDEX ON copied_events (get_key(id))")
    exit_with_verdict(not is_accepted(node, REPLACEMENT.format(3)) and "a new index refuses the replacement")
