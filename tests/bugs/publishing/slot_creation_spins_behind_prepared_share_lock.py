"""The creation of a slot loops at 100% CPU and ignores lock_timeout, until a prepared transaction with a SHARE lock is decided.

The transaction precedes the publication and has not written the published table. Release 0.4.0 creates the slot at once.

Promise: S151 (waits up to lock_timeout); the manual (only for a prepared transaction that wrote a table before it was published).
Cause: FindIncompletePreparedTable (writer_barrier.cc) counts every mode >= kRowExclusive, which includes kShare. WaitForIncompletePrepares
then waits as for a kShare lock, which does not conflict with kShare, so the wait returns at once and the loop repeats.
--control omits LOCK TABLE.
"""
import os
import sys
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

IS_CONTROL = "--control" in sys.argv


def get_cpu_seconds(process_id):
    return sum(map(int, Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


with open_group(24000, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE rates (id int PRIMARY KEY); CREATE UNLOGGED TABLE reports (id int PRIMARY KEY)")
    execute_sql(connection, f"""BEGIN; {"" if IS_CONTROL else "LOCK TABLE rates IN SHARE MODE;"}
        INSERT INTO reports VALUES (1); PREPARE TRANSACTION 'closing'""")
    execute_sql(connection, "CREATE PUBLICATION capture FOR ALL TABLES")
    execute_sql(connection, "SET lock_timeout = '1s'; SET statement_timeout = '6s'")
    start_cpu_seconds = get_cpu_seconds(group.get_pid(0))
    result = try_sql(connection, "SELECT slot_name::text FROM pg_create_logical_replication_slot('capture', 'pgoutput')")
    cpu_seconds = get_cpu_seconds(group.get_pid(0)) - start_cpu_seconds
    check_equal(f"the slot's creation, with cpu_seconds={cpu_seconds:.1f}", result, [("capture",)])
exit_with_result()
