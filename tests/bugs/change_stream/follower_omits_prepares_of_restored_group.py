"""`log dump --follow` of a restored group does not print the open prepares that precede the stream.

ChangeFollower::StartStream in src/cli/change_follower.cc selects the prepares that are older than the first retained entry.
In a restored group that is the membership entry of DataDirectory::Initialize, whose time is 1970. --control uses --from-now."""
import time

from audit_support import (check_equal, execute_sql, exit_with_result, open_connection, open_group,
                           run_command, wait_for_stream, wait_until)
from backup_support import IS_CONTROL

with open_group(15600, 1) as group:
    repository, directory, path = group.root / "repository", group.root / "restored", group.root / "stream"
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    execute_sql(connection, "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'payment-1'")
    run_command("backup", "--dir", group.directory, "--repository", repository)
    run_command("restore", "--repository", repository, "--data-dir", directory, "--port", group.base_port + 100, "--set", "memory_budget_mb=256")
    group.start_process(["server", "--data-dir", directory], group.root / "restored.log")
    connection = wait_until(lambda: open_connection([group.base_port + 100], group.password, "read-write"))
    group.start_process(["log", "dump", "--follow", "--data-dir", directory, *(["--from-now"] if IS_CONTROL else [])], path)
    time.sleep(2)
    check_equal("gids of the prepare lines", [(line["gid"],) for line in wait_for_stream(connection, path) if line["type"] == "prepare"],
                execute_sql(connection, "SELECT gid FROM pg_prepared_xacts"))
exit_with_result()
