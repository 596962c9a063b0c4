# flags: 0.4.0
"""Before `upgrade finalize`, a superuser's LIKE copy of an ordinary role's index runs that role's function as the superuser, also afterwards.

Promise: S27 (privileges on tables).
Cause: the copy stored its role only from group format 5. --control finalizes before the LIKE.
"""
import os
import signal

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; CREATE TABLE cards AS SELECT 4111 AS number;
        SET ROLE application; CREATE TABLE events (id int); CREATE TABLE copied_cards (number int); INSERT INTO events VALUES (1);
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'; CREATE INDEX ON events (get_key(id))""")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.connect().close()
    if IS_CONTROL:
        run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    group.execute_sql("""DO $$ BEGIN CREATE TABLE old_events (LIKE events INCLUDING ALL); INSERT INTO old_events TABLE events;
        EXCEPTION WHEN object_not_in_prerequisite_state THEN NULL; END $$""")
    run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    group.execute_sql("""SET ROLE application; CREATE FUNCTION copy_cards() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.copied_cards TABLE public.cards; RETURN 1; EXCEPTION WHEN insufficient_privilege THEN RETURN 0; END $$;
        CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.copy_cards()'""")
    exit_with_verdict(group.execute_sql("TABLE copied_cards") and "the role has copied a table that it cannot read")
