# flags: open
"""The update of a row by a transaction above 128 KiB can have a lower LSN than the previous update of that row.

In PostgreSQL 15 (--postgresql), the LSNs of one row's versions always rise, so sinks keep the version with the highest
LSN (Debezium's source.lsn). Here such a sink keeps an old balance. Such a change is also below the slot's restart_lsn
once the previous commit is confirmed. Debezium stores the change's LSN and refuses to restart if restart_lsn is higher
(PostgresConnection.validateLogPosition). Two large transactions of one entry even share their LSNs.

Promise: S141 (pgoutput for PostgreSQL's consumers), S142 (commit order); "Differences from PostgreSQL" omits it.
Cause: GetSegmentChangeLsn (change_sender.cc) numbers a large transaction's changes in the previous log entry, below
those of earlier commits of its own entry, which can have written the same row. ProduceSlots reports the confirmed
position as restart_lsn.
--control keeps every transaction below 128 KiB.
"""
import concurrent.futures
import itertools
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from publisher_support import format_lsn, open_postgresql, parse_lsn, read_slot

IS_CONTROL, USES_POSTGRESQL = "--control" in sys.argv, "--postgresql" in sys.argv
CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
BATCH = f"INSERT INTO documents SELECT repeat('x', 1000) FROM generate_series(1, {20 if IS_CONTROL else 140}); {CREDIT}"

with open_postgresql() if USES_POSTGRESQL else open_group(24000, 3) as server:
    connect = server if USES_POSTGRESQL else server.connect
    connection = connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);
        CREATE TABLE documents (body text); CREATE PUBLICATION capture FOR ALL TABLES""")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")

    def run_client(statement, commit_count):
        client = connect()
        for _ in range(commit_count):
            execute_sql(client, statement)

    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        for task in [executor.submit(run_client, *arguments) for arguments in [(CREDIT, 300)] * 8 + [(BATCH, 75)] * 4]:
            task.result()
    transactions = read_slot(connection, "capture", "capture")
    inversions = [(earlier, later) for earlier, later in itertools.pairwise(transactions)
                  if later.changes[-1].lsn <= earlier.changes[-1].lsn]
    for transaction in inversions[0] if inversions else ():
        print(f"balance={transaction.changes[-1].new_row[1]} has lsn={format_lsn(transaction.changes[-1].lsn)}")
    check_equal(f"versions of the account, of {len(transactions)}, whose LSN does not exceed the previous one", len(inversions), 0)

    earlier, later = inversions[0] if inversions else transactions[-2:]
    execute_sql(connection, "SELECT pg_sleep(0.5), pg_replication_slot_advance('capture', %s)", [format_lsn(earlier.end_lsn)])
    restart_lsn = parse_lsn(execute_sql(connection, "SELECT restart_lsn::text FROM pg_replication_slots")[0][0])
    check_equal("restart_lsn does not exceed the LSN of an unconfirmed change", restart_lsn <= later.changes[-1].lsn, True)
exit_with_result()
