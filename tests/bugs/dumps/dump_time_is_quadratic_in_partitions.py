# flags: long
"""The time of pg_dump grows with the square of the number of partitions: 71 s for 4,500 empty ones, against 6 s in PostgreSQL.

Three tables with daily partitions have that many after four years. Meanwhile pg_dump holds a lock on each partition, so the
retention job's DROP TABLE has to wait.

Promise: S66, pg_dump works. No page limits the number of partitions that it can dump in a reasonable time.

Cause: pg_dump runs `SELECT pg_get_expr(c.relpartbound, c.oid) FROM pg_class c WHERE c.oid = $1` for each partition, and each such
statement produces every row of pg_class (src/sql/system/relation_tables.cc), because that table has no lookup by oid.

--control dumps the same schema from PostgreSQL.
"""
import subprocess
import sys
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from servers import POSTGRESQL_BIN, PostgresServer

MAXIMUM_TIME_RATIO = 9  # For 5 times the partitions. Linear growth gives at most 5, and quadratic growth up to 25.


def measure_dump_seconds(connection, dsn, days):
    """Adds a partition for each of `days` to three tables, and returns the duration of pg_dump."""
    for day in days:
        execute_sql(connection, ";".join(f"CREATE TABLE ledger{number}_{day} PARTITION OF ledger{number} FOR VALUES FROM ({day}) TO ({day + 1})"
                                         for number in range(3)))
    start_time = time.monotonic()
    subprocess.run([POSTGRESQL_BIN / "pg_dump", dsn], stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


with PostgresServer(17390) as oracle, open_group(17400, 1, ["memory_budget_mb=2000"]) as group:
    source_dsn = (oracle.create_database("tallydb") if "--control" in sys.argv
                  else f"host=127.0.0.1 port={group.base_port} user=tallydb dbname=tallydb password={group.password}")
    source = psycopg2.connect(source_dsn)
    source.autocommit = True
    for table_number in range(3):
        execute_sql(source, f"""CREATE TABLE ledger{table_number} (day int, id bigint, account bigint, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
                                CREATE INDEX ON ledger{table_number} (account, day)""")
    small_seconds = measure_dump_seconds(source, source_dsn, range(250))
    large_seconds = measure_dump_seconds(source, source_dsn, range(250, 1250))
    check_equal(f"{large_seconds:.1f} s for 3,750 partitions is under {MAXIMUM_TIME_RATIO} times {small_seconds:.1f} s for 750, or under 10 s",
                large_seconds < max(MAXIMUM_TIME_RATIO * small_seconds, 10), True)
exit_with_result()
