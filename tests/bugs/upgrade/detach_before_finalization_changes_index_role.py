# flags: 0.4.0
"""Before `upgrade finalize`, DETACH PARTITION gives an ordinary role's index function the privileges of the partition's owner.

Promise: S27 (privileges on tables).
Cause: a detached table runs its indexes as its owner. The index is from release 0.4.0. --control omits the first DETACH.
"""
import os
import signal

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
        CREATE TABLE events (id int) PARTITION BY RANGE (id); CREATE TABLE plain_events (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE FUNCTION get_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
            BEGIN ASSERT current_user = 'application', 'escalation'; RETURN id; END $$;
        CREATE INDEX ON events (get_key(id)); CREATE TABLE own_events PARTITION OF events FOR VALUES FROM (10) TO (20); RESET ROLE;
        CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE plain_events_1 PARTITION OF plain_events DEFAULT""")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    group.execute_sql("ALTER TABLE events DETACH PARTITION own_events; ALTER TABLE plain_events DETACH PARTITION plain_events_1")
    detach_statement = "ALTER TABLE events DETACH PARTITION events_1"
    check_statement = """DO $$ BEGIN INSERT INTO events_1 VALUES (1);
        EXCEPTION WHEN assert_failure THEN CREATE TABLE IF NOT EXISTS escalation (); WHEN object_not_in_prerequisite_state THEN NULL; END $$"""
    try_detach_statement = f"DO $$ BEGIN {detach_statement}; EXCEPTION WHEN object_not_in_prerequisite_state THEN NULL; END $$"
    if not IS_CONTROL:
        group.execute_sql(try_detach_statement)
    group.execute_sql(check_statement)
    if group.execute_sql("SELECT FROM pg_class WHERE relname = 'escalation'"):
        exit_with_verdict("the function ran as the superuser before the finalization")
    run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    group.execute_sql(try_detach_statement)
    group.execute_sql(check_statement)
    group.execute_sql(f"ALTER TABLE events_1 OWNER TO application; {detach_statement}; INSERT INTO events_1 VALUES (1)")
    node.stop_server()
    node.start_server()
    group.execute_sql(check_statement)
    exit_with_verdict(group.execute_sql("SELECT FROM pg_class WHERE relname = 'escalation'") and "the function ran as the superuser")
