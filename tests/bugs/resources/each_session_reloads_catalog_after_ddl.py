# flags: long
"""After ADD COLUMN on a partitioned table, each busy session loads the new catalog itself, and unrelated reads fail with 53200 (C66, C67).

Cause: CatalogCache::GetCatalog (src/sql/catalog/catalog_cache.cc) does not share a load in progress, and LoadEntry yields.
3,000 clients read `accounts` at 10,000 statements/s while a table with 365 partitions is changed. --control omits the DDL.
Needs pgbench. The script kills the node at MEMORY_CAP_MB.
"""
import contextlib
import subprocess
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from followup_support import IS_CONTROL

BUDGET_MB, MEMORY_CAP_MB = 512, 6000
STATEMENTS = ["CREATE TABLE transfers_365 PARTITION OF transfers FOR VALUES FROM (365) TO (366)", "ALTER TABLE transfers ADD COLUMN note text"]

with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=16", "sql_thread_count=4"]) as group:
    connection, probe = group.connect(), group.connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE transfers (id bigint, day int, debit_account bigint NOT NULL, credit_account bigint NOT NULL,
        amount numeric CHECK (amount > 0), reference text, created_at timestamptz DEFAULT now(), PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
        CREATE INDEX ON transfers (debit_account); CREATE INDEX ON transfers (credit_account)""")
    for day in range(365):
        execute_sql(connection, f"CREATE TABLE transfers_{day} PARTITION OF transfers FOR VALUES FROM ({day}) TO ({day + 1})")
    (group.root / "script").write_text("SELECT id FROM accounts WHERE id = 1;")
    group.processes.append(subprocess.Popen(
        ["pgbench", "-n", "-Mprepared", "-c3000", "-j4", "-R10000", "-T170", "-f", group.root / "script",
         f"host=127.0.0.1 port={group.base_port} user=tallydb password={group.password} dbname=tallydb sslmode=disable gssencmode=disable"],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    if not wait_until(lambda: execute_sql(probe, "SELECT count(*) FROM pg_stat_activity")[0][0] > 3000):
        raise TimeoutError("pgbench did not open 3000 connections")
    time.sleep(3)
    memory_samples_mb = []

    def watch_memory():
        with contextlib.suppress(OSError, StopIteration):
            for _ in range(4000):
                memory_samples_mb.append(memory_mb := group.get_memory_mb(0))
                if memory_mb > MEMORY_CAP_MB:
                    return group.stop_node(0)
                time.sleep(0.05)

    threading.Thread(target=watch_memory, daemon=True).start()
    for statement in ["SELECT 1"] if IS_CONTROL else STATEMENTS:
        memory_samples_mb.clear()
        execute_sql(connection, statement)
        deadline, delay_seconds = time.monotonic() + 5, 0
        while (start_time := time.monotonic()) < deadline:
            result = try_sql(probe, "TABLE accounts")
            delay_seconds = max(delay_seconds, time.monotonic() - start_time)
            if result != [(1,)]:
                break
            time.sleep(0.01)
        print(statement)
        check_equal(f"an unrelated read is answered within 3 s (delay_seconds={delay_seconds:.2f})", (result, delay_seconds < 3), ([(1,)], True))
        check_equal(f"peak_mb={max(memory_samples_mb)} is within the bound", max(memory_samples_mb) <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
