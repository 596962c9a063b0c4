# flags: long
"""A source writes one row of 250 KB to each of 1,000 tables, then updates and deletes it, each in its own transaction.
The subscriber, with a budget of 256 MB, keeps several copies of the last row of every table, also when it is idle, and exceeds its bound.

Promise: C66 (private memory stays within 1.25 times the budget plus 64 MB).
Cause: TableApplier::ApplyChange (src/sql/session/apply/table_applier.cc) discards a CompiledTable only after a row of at least 256 KiB.
Otherwise each table keeps its arena, the value of each RowFinder and the buffers of three RowWriter plans, which no limit charges or trims.
--control sends the same rows to one table.
"""
import time

from reports_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, open_postgresql,
                             wait_until)

BOUND_MB = 256 * 5 // 4 + 64
TABLE_COUNT = 1000

with open_postgresql() as source, open_group(memory_budget_mb=256, max_message_size_mb=10) as target:
    for server in (source, target):
        execute_sql(server, ";".join(f"CREATE TABLE t{index} (id int PRIMARY KEY, body text)" for index in range(TABLE_COUNT)))
    execute_sql(source, "CREATE PUBLICATION p FOR ALL TABLES")
    execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p WITH (copy_data = false)")
    with source.connect() as connection:
        for index in range(TABLE_COUNT):
            name = f"t{0 if IS_CONTROL else index}"
            connection.execute(f"INSERT INTO {name} VALUES ({index}, repeat('x', 250000))")
            connection.execute(f"UPDATE {name} SET body = repeat('y', 250000)")
            connection.execute(f"DELETE FROM {name}")
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    wait_until(lambda: execute_sql(target, f"SELECT 1 FROM tallydb_subscriptions WHERE applied_lsn >= '{lsn}' OR state = 'failed'"), 40)
    time.sleep(3)
    print(execute_sql(target, "SELECT state, error_message FROM tallydb_subscriptions"))
    memory_mb = target.nodes[0].get_memory_mb("RssAnon")
    check_equal(f"private memory of {memory_mb} MB on the idle node is within {BOUND_MB} MB", memory_mb <= BOUND_MB, True)
exit_with_result()
