# flags: long
"""After CREATE INDEX on a partitioned table, one key lookup of an older REPEATABLE READ transaction takes memory quadratic in the partitions.

With 2,000 partitions and memory_budget_mb=1000, the lookup runs for 31 s, the node grows to 12.9 GB, and the statement fails with
53200. Release 0.4.0 answers in 0.3 s. This script has 800 partitions, to limit its memory.

Promises: the bound of a node's memory, and S1 (PostgreSQL returns the row).
Cause: TransactionCatalog::CheckSnapshotCoversTable (catalog/transaction_catalog.cc) calls HideNewIndexes for every partition.
Each call runs MergeChanges, which copies the catalog and every table with a hidden index, and keeps the previous copy in
stale_catalogs_. The loop has no interrupt or memory check.
--control creates the index before the transaction starts.
"""
import pathlib
import re
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

PARTITION_COUNT = 800
MEMORY_BUDGET_MIB = 1000
CREATE_INDEX = "CREATE INDEX ON payments (account, amount)"

with TallyServer(24610) as server:
    administrator, reader = Session(server.dsn), Session(server.dsn)
    execute_checked(administrator, """
        CREATE TABLE accounts (id int);
        CREATE TABLE payments (id int, day int, account int, amount int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
        CREATE INDEX ON payments (account); CREATE INDEX ON payments (amount)""")
    for first_day in range(0, PARTITION_COUNT, 200):
        execute_checked(administrator, ";".join(f"CREATE TABLE payments_{day} PARTITION OF payments FOR VALUES IN ({day})"
                                                for day in range(first_day, first_day + 200)))
    execute_checked(administrator, "INSERT INTO payments VALUES (5, 5, 1, 100)")
    if IS_CONTROL:
        execute_checked(administrator, CREATE_INDEX)
    execute_checked(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts")
    if not IS_CONTROL:
        execute_checked(administrator, CREATE_INDEX)
    start_time = time.monotonic()
    result = reader.execute("SELECT amount FROM payments WHERE id = 5 AND day = 5", timeout_seconds=120)
    elapsed_seconds = time.monotonic() - start_time
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{server.process_id}/status").read_text())[1]) // 1024
    summary = f"result={result} elapsed_seconds={elapsed_seconds:.1f} peak_mib={peak_mib} budget_mib={MEMORY_BUDGET_MIB}"
    print(summary)
report_failures([] if result.rows == [("100",)] and peak_mib <= MEMORY_BUDGET_MIB else [summary])
