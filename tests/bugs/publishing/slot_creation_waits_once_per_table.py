# flags: long
"""Under load, the creation of a slot takes seconds with a few thousand published partitions, although no transaction
has written one, and it ignores statement_timeout meanwhile. A PostgreSQL subscriber creates one slot for each table,
so the time of its initial copy grows with the square of their number.

Promise: S151 (it waits only for open writers of published tables), and statement_timeout.
Cause: WaitForPublishedWriters (replication_slots.cc) calls WaitForEarlierHolders twice for each partition. Each call
twice waits for the publication of the newest log entry, and checks no interrupt unless it finds a holder.
--control runs no load.
"""
import subprocess
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from publisher_support import make_dsn
from support.paths import POSTGRESQL_BIN_DIRECTORY

PARTITION_COUNT = 6000

with open_group(24000, 3, ["memory_budget_mb=512"]) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TABLE transfers (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE PUBLICATION capture FOR TABLE transfers; CREATE TABLE unpublished (id int)""")
    for first_day in range(0, PARTITION_COUNT, 100):
        execute_sql(connection, ";".join(f"CREATE TABLE transfers_{day} PARTITION OF transfers FOR VALUES IN ({day})"
                                         for day in range(first_day, first_day + 100)))
    if "--control" not in sys.argv:
        (group.root / "load.sql").write_text("INSERT INTO unpublished VALUES (1);\n")
        group.processes.append(subprocess.Popen([POSTGRESQL_BIN_DIRECTORY / "pgbench", "-n", "-c", "16", "-T", "120", "-f",
                                                 group.root / "load.sql", make_dsn(connection)], stdout=subprocess.DEVNULL))
        time.sleep(1)
    execute_sql(connection, "SET statement_timeout = '500ms'")
    durations_seconds = []
    for index in range(3):
        start_time = time.monotonic()
        result = try_sql(connection, f"SELECT FROM pg_create_logical_replication_slot('slot{index}', 'pgoutput')")
        durations_seconds.append(round(time.monotonic() - start_time, 2))
        print(f"result={result} duration_seconds={durations_seconds[-1]}")
    check_equal(f"the median of durations_seconds={durations_seconds} is below 1.5", sorted(durations_seconds)[1] < 1.5, True)
exit_with_result()
