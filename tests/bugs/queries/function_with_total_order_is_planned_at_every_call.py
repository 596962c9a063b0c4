# flags: long 0.4.0
"""A report that calls a small lookup function for each row needs 10 to 60 times the CPU time of release 0.4.0.

The changelog states a factor of about five, and only for a query whose result depends on the row order. Each query here ends its ORDER BY
with the primary key, so its result is the same in every plan.

Promise: docs/plans.md and the changelog. No regression from release 0.4.0.
Cause: DependsOnScanOrder (planner/row_order.cc) passes needs_stable_order through every sort, so Replanner::Start calls PlanByCost at
every call. The cost of that grows with the joins, and with the partitions although the condition selects one.
--control reduces each query to a sum.
"""
import os
import pathlib

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

MAXIMUM_FACTOR, PARTITION_COUNT = 7, 365
PARTITIONS = "".join(f"CREATE TABLE postings_{day} PARTITION OF postings FOR VALUES FROM ({day}) TO ({day + 1});" for day in range(PARTITION_COUNT))
SCHEMA = f"""
    CREATE TABLE rates (id int PRIMARY KEY, currency int, day int);
    CREATE INDEX ON rates (currency, day, id); CREATE INDEX ON rates (day);
    INSERT INTO rates SELECT g, g % 50, g / 50 FROM generate_series(0, 19999) g;
    CREATE TABLE accounts (id int PRIMARY KEY, owner int, parent int);
    CREATE INDEX ON accounts (owner); CREATE INDEX ON accounts (parent);
    INSERT INTO accounts SELECT g, g, g FROM generate_series(0, 9999) g;
    CREATE TABLE postings (id int, day int, account int, reference int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE INDEX ON postings (account); CREATE INDEX ON postings (reference); {PARTITIONS}
    INSERT INTO postings SELECT g, g % {PARTITION_COUNT}, g, g FROM generate_series(0, 29999) g"""
QUERIES = {
    "latest_rate": ("rates t WHERE currency = $1 % 50 AND day <= 300", "day DESC, id DESC"),
    "join": ("accounts t JOIN accounts p ON p.id = t.parent JOIN rates r ON r.id = p.parent WHERE t.owner = $1", "t.id"),
    "partition": (f"postings t WHERE day = $1 % {PARTITION_COUNT} AND account = $1 AND reference = $1", "id, day"),
}


def read_cpu_ticks(server):
    return sum(map(int, pathlib.Path(f"/proc/{server.process_id}/stat").read_text().split()[13:15]))


def measure_queries(executable):
    os.environ["TALLYDB"] = executable
    ticks_by_name = {}
    with TallyServer(24610) as server:
        session = Session(server.dsn)
        execute_checked(session, SCHEMA)
        for name, (source, order) in QUERIES.items():
            query = f"SELECT sum(t.id) FROM {source}" if IS_CONTROL else f"SELECT t.id FROM {source} ORDER BY {order} LIMIT 1"
            execute_checked(session, f"CREATE FUNCTION find_{name}(int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN ({query}); END $$")
            initial_ticks = read_cpu_ticks(server)
            execute_checked(session, f"SELECT sum(find_{name}(id)) FROM accounts")
            ticks_by_name[name] = max(read_cpu_ticks(server) - initial_ticks, 5)
    return ticks_by_name


actual_ticks, release_ticks = [measure_queries(path) for path in (os.environ["TALLYDB"], os.environ["TALLYDB_0_4_0"])]
report_failures([f"case={name} cpu_ticks={ticks} release_cpu_ticks={release_ticks[name]} maximum_factor={MAXIMUM_FACTOR}"
                 for name, ticks in actual_ticks.items() if ticks > MAXIMUM_FACTOR * release_ticks[name]])
