# flags: 0.4.0
"""Under release 0.4.0, a partition and its partitioned table have unrelated owners, and both may use what the function of an index uses.
After the upgrade, the function has only the privileges of PUBLIC:
- With a helper in a schema that PUBLIC cannot use, every write and REINDEX fail with 42501.
- With a column privilege and an EXCEPTION clause, or with a row security policy, writes silently get other keys: a unique index accepts a duplicate.

Promise (upgrading.md): such a partition refuses writes with 55000 until it has the owner of its partitioned table, and keeps its keys.
Cause: the function ran with only the privileges of PUBLIC. --control omits the upgrade.
"""
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

BODIES = {"helper": "RETURN pricing.add_fee(id);",
          "column_privilege": "RETURN id + (SELECT fee FROM public.fees); EXCEPTION WHEN OTHERS THEN RETURN NULL;",
          "policy": "RETURN id + (SELECT fee FROM public.secured_fees);"}


def get_sqlstate(statement):
    try:
        group.execute_sql(f"SET ROLE application; {statement}")
    except psycopg2.Error as error:
        return error.pgcode
    return "00000"


with open_operated_group() as group:
    group.found_group(1, executable=os.environ["TALLYDB_0_4_0"])
    [node] = group.nodes
    group.execute_sql("""CREATE ROLE application; CREATE ROLE archivist; GRANT CREATE ON SCHEMA public TO application;
        CREATE SCHEMA pricing; GRANT USAGE ON SCHEMA pricing TO application, archivist;
        CREATE FUNCTION pricing.add_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
        CREATE TABLE fees AS SELECT 1 AS fee; GRANT SELECT (fee) ON fees TO application, archivist;
        CREATE TABLE secured_fees AS SELECT 1 AS fee; GRANT SELECT ON secured_fees TO PUBLIC;
        ALTER TABLE secured_fees ENABLE ROW LEVEL SECURITY; CREATE POLICY staff ON secured_fees TO application, archivist USING (true)""")
    for name, body in BODIES.items():
        group.execute_sql(f"""SET ROLE application; CREATE TABLE {name} (id int) PARTITION BY RANGE (id);
            CREATE FUNCTION get_{name}_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN {body} END $$;
            CREATE UNIQUE INDEX ON {name} (get_{name}_key(id), id); CREATE TABLE {name}_1 PARTITION OF {name} DEFAULT;
            RESET ROLE; ALTER TABLE {name}_1 OWNER TO archivist; INSERT INTO {name} VALUES (1)""")
    if not IS_CONTROL:
        node.stop_server(signal.SIGTERM)
        node.executable = EXECUTABLE
        node.start_server()
        group.connect().close()
        run_tallydb("upgrade", "finalize", "--data-dir", node.directory)
    failures = []
    for name in BODIES:
        if not IS_CONTROL:
            if (sqlstate := get_sqlstate(f"INSERT INTO {name} VALUES (1)")) != "55000":
                failures.append(f"{name}: a duplicate gives {sqlstate} before OWNER TO")
                continue
            group.execute_sql(f"ALTER TABLE {name}_1 OWNER TO application")
        sqlstates = [get_sqlstate(f"INSERT INTO {name} VALUES ({key})") for key in (2, 1)]
        if sqlstates != ["00000", "23505"]:
            failures.append(f"{name}: a new key and a duplicate give {sqlstates}")
    exit_with_verdict("; ".join(failures))
