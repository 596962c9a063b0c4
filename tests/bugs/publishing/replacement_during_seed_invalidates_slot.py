# flags: long
"""`member replace` removes the last node with the log of a slot, if the new node still waits for the checkpoint of its seed.

Promise: S152, and the manual (`member replace` refuses the last running node with the log of a slot).
Cause: CheckSlotsSurviveRemoval (publication_service.cc) takes an empty response for the entry. A node responds so until its download starts.
The script prolongs that state with a file in place of each donor's checkpoint directory. --control omits the files.
"""
import shutil
import signal
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until

IS_CONTROL = "--control" in sys.argv
PEER_PORT_OFFSET = 10

with open_group(24000, 3, ["memory_budget_mb=256", "log_segment_size_mb=1", "log_retention_seconds=0"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments; CREATE TABLE filler (body text)")
    for _ in range(6):
        execute_sql(connection, "INSERT INTO filler VALUES (repeat('x', 500000))")
    assert wait_until(lambda: all(group.get_metrics(index)['log_index{position="first"}'] > 1 for index in range(3)))
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, "INSERT INTO payments VALUES (1)")

    for index in range(3):
        is_last = index == 2
        old_peer, directory = f"127.0.0.1:{group.base_port + index + PEER_PORT_OFFSET}", group.get_node_directory(3 + index)
        run_command("promote", "--data-dir", group.get_node_directory(3 if is_last else 2), "--timeout", 30)
        run_command("init", "--data-dir", directory, "--host", "127.0.0.1", "--port", group.base_port + 3 + index, "--join", old_peer,
                    "--credentials", group.get_node_directory(index) / "group.pem", "--non-voter")
        for donor_index in (2, 3, 4) if is_last and not IS_CONTROL else ():
            shutil.rmtree(group.get_node_directory(donor_index) / "checkpoints", ignore_errors=True)
            (group.get_node_directory(donor_index) / "checkpoints").touch()
        group.start_node(3 + index)
        assert wait_until(lambda: "requesting a seed" in (group.directory / f"node{3 + index}.log").read_text())
        result = run_command("member", "replace", "--data-dir", directory, "--member", old_peer, "--timeout", 10, check=False)
        check_equal(f"the refusal of replacement {index}, with stderr={result.stderr!r}",
                    (result.returncode != 0, "replication slot" in result.stderr), (is_last, is_last))
        group.stop_node(index, signal.SIGTERM)
exit_with_result()
