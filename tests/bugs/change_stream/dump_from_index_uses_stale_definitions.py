"""After a power loss, `log dump --data-dir --from-index N` prints rows under wrong table and column names, and exits with 0.

DumpFiles in src/cli/log_command.cc loads the definitions from the engine, which then ends at its last sync, and skips the
entries between that index and N, with their DDL. --control kills the node but keeps its unsynced writes.
Needs /dev/fuse."""
import json
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command
from backup_support import IS_CONTROL, mount_volume

with open_group(15600, 1, ["memory_budget_mb=256", "log_segment_size_mb=4"], should_start=False) as group, \
        mount_volume(group.root / "volume") as send_command:
    group.directory = group.root / "volume/group"
    try:
        group.start_group()
        execute_sql(group.connect(), "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE accounts_new (id int PRIMARY KEY, cents int)")
        group.stop_node(0, signal.SIGTERM)
        group.start_node(0)
        connection = group.connect()
        execute_sql(connection, """ALTER TABLE accounts RENAME TO accounts_old; ALTER TABLE accounts_new RENAME TO accounts;
                                   ALTER TABLE accounts RENAME cents TO amount; CREATE TABLE fees (id int PRIMARY KEY)""")
        first_index = execute_sql(connection, "SELECT tallydb_applied_index()")[0][0] + 1
        execute_sql(connection, "INSERT INTO accounts_old VALUES (1, 10); INSERT INTO accounts VALUES (2, 20); INSERT INTO fees VALUES (3)")
        group.stop_node(0)
        time.sleep(1)
        if not IS_CONTROL:
            send_command(command="cut_power", keeps_random_subset=False, seed=0)
        result = run_command("log", "dump", "--json", "--data-dir", group.get_node_directory(0), "--from-index", first_index, check=False)
        print("log dump:", result.returncode, result.stderr.strip())
        if result.returncode == 0:
            check_equal("rows of a dump with exit code 0",
                        [(row["table"], row["values"]) for line in result.stdout.splitlines() for row in json.loads(line)["rows"]],
                        [("accounts_old", {"id": "1", "balance": "10"}), ("accounts", {"id": "2", "amount": "20"}), ("fees", {"id": "3"})])
    finally:
        group.stop_group()
exit_with_result()
