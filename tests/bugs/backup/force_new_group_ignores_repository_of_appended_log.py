"""`force-new-group --append-log` does not record the new group in a repository that only the appended entries register, and prints no warning.

The survivor was down during the first backup. After the runbook, `restore` of that repository exits with 0 without the new group's commits.

Promise (runbooks.md, "Lost majority"): the command "records the new group in each archive and repository of the old one, so that `restore` refuses them,
and names those that it cannot write".
Cause: InspectAndForce (src/cli/force_new_group_command.cc) calls SurvivorRepositories::Find once, before it appends entries.
--control stops the survivor after the backup.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group("log_archive_interval_ms=100") as group:
    repository = group.root / "repository"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    primary = group.get_primary()
    survivor, source, other = [node for node in group.nodes if node is not primary]
    if not IS_CONTROL:
        survivor.stop_server(signal.SIGTERM)
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository)
    time.sleep(1)
    survivor.stop_server(signal.SIGTERM)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    group.kill_nodes()
    output = run_tallydb("force-new-group", "--data-dir", survivor.directory, "--append-log", source.directory, "--confirm").output
    print(output)
    survivor.start_server()
    group.execute_sql("INSERT INTO payments DEFAULT VALUES", [survivor])
    result, restored_node = group.restore_node(repository)
    print(result.output)
    exit_with_verdict(restored_node and str(repository) not in output and "restore of the old group's repository exited with 0")
