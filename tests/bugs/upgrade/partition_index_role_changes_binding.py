# flags: 0.4.0
"""After the upgrade from 0.4.0, a superuser's partition of an ordinary role's table needs only OWNER TO, also if its index catches errors or has dynamic SQL.

Promise (upgrading.md): such a partition is readable, and refuses writes with 55000 until it has the owner of its partitioned table.
Cause: release 0.4.0 computed the digests of the index for the partition's owner, and ran its functions as that role.
--control gives the partition to the parent's owner.
"""
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

BODIES = {"plain": "RETURN add_fee(id);",
          "catching": "RETURN add_fee(id); EXCEPTION WHEN division_by_zero THEN RETURN 0;",
          "dynamic": "EXECUTE 'SELECT add_fee($1)' INTO id USING id; RETURN id;"}

with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application;
        SET ROLE application; CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1'""")
    for name, body in BODIES.items():
        group.execute_sql(f"""SET ROLE application; CREATE TABLE {name} (id int) PARTITION BY RANGE (id);
            CREATE FUNCTION get_{name}_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN {body} END $$;
            CREATE INDEX ON {name} (get_{name}_key(id)); {"" if IS_CONTROL else "RESET ROLE;"}
            CREATE TABLE {name}_1 PARTITION OF {name} DEFAULT; INSERT INTO {name} VALUES (1)""")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    failures = []
    for name in [] if IS_CONTROL else BODIES:
        assert group.execute_sql(f"SELECT count(*) FROM {name} WHERE get_{name}_key(id) = 2") == [(1,)]
        try:
            group.execute_sql(f"INSERT INTO {name} VALUES (1)")
            exit_with_verdict(f"{name}: the function has run in the superuser's partition")
        except psycopg2.errors.ObjectNotInPrerequisiteState:
            group.execute_sql(f"ALTER TABLE {name}_1 OWNER TO application")
    for row_count in (2, 3):
        for name in BODIES:
            try:
                group.execute_sql(f"INSERT INTO {name} VALUES (1)")
                assert group.execute_sql(f"SELECT count(*) FROM {name} WHERE get_{name}_key(id) = 2") == [(row_count,)]
            except psycopg2.errors.ObjectNotInPrerequisiteState as error:
                failures.append(str(error))
        run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    exit_with_verdict(" ".join(failures))
