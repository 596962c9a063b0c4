# flags: 0.4.0
"""Before `upgrade finalize`, a superuser adds a partition to an ordinary role's table whose index has dynamic SQL and an EXCEPTION clause.
Only the superuser may execute one unrelated function. When a node of release 0.4.0
is the primary again, each write to that partition fails with 55000.

Promise (upgrading.md): before the finalization, a node of the earlier release can serve.
Cause: the stored digest covered the privileges of both owners at group format 4 too, and release 0.4.0 computes it for one.
--control creates the partition with release 0.4.0.
"""
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group


def restart_node(executable):
    node.stop_server(signal.SIGTERM)
    node.executable = executable
    node.start_server()


with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application;
        CREATE FUNCTION get_secret() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC;
        SET ROLE application; CREATE TABLE events (id int) PARTITION BY RANGE (id);
        CREATE FUNCTION get_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
            BEGIN EXECUTE 'SELECT $1 + 1' INTO id USING id; RETURN id; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
        CREATE INDEX ON events (get_key(id))""")
    restart_node(node.executable if IS_CONTROL else EXECUTABLE)
    group.execute_sql("CREATE TABLE events_1 PARTITION OF events DEFAULT; INSERT INTO events VALUES (1)")
    restart_node(os.environ["TALLYDB_0_4_0"])
    try:
        group.execute_sql("INSERT INTO events VALUES (2)")
    except psycopg2.errors.ObjectNotInPrerequisiteState as error:
        exit_with_verdict(str(error))
    exit_with_verdict("")
