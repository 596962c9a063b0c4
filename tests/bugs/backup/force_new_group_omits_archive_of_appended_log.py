# flags: long
"""`force-new-group --append-log` exits with 0 without archived commits, if only the appended entries register that archive.

The voters get their first archive and backup while one survivor is down. The second survivor stops later, and ten more payments are archived.
The command neither appends them nor prints a warning, and does not record the new group in that repository.

Promise (runbooks.md, "Lost majority"): step 2 appends the archive's entries or refuses, and records the new group in each archive and repository.
Cause: InspectAndForce (src/cli/force_new_group_command.cc) calls SurvivorRepositories::Find once, before it appends entries.
--control stops the first survivor after the backup.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group("log_archive_interval_ms=100") as group:
    repository = group.root / "repository"
    group.found_group(3)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    survivor, source = group.create_node(), group.create_node()
    for node in survivor, source:
        node.initialize_joining_node(group.nodes, "--non-voter")
        node.start_server()
    group.wait_for_nodes([survivor, source])
    if not IS_CONTROL:
        survivor.stop_server(signal.SIGTERM)
    run_tallydb("repository", "create", "--data-dir", group.nodes[0].directory, "--repository", repository)
    for node in group.nodes:
        node.stop_server(signal.SIGTERM)
        node.update_settings(log_archive_directory=str(repository))
        node.start_server()
        group.wait_for_nodes()
    run_tallydb("backup", "--data-dir", group.get_primary().directory, "--repository", repository)
    time.sleep(1)
    for node in survivor, source:
        node.stop_server(signal.SIGTERM)
    group.execute_sql("INSERT INTO payments SELECT FROM generate_series(1, 10)")
    time.sleep(1)
    group.kill_nodes()
    result = run_tallydb("force-new-group", "--data-dir", survivor.directory, "--append-log", source.directory, "--confirm", check=False)
    print(result.output)
    if result.returncode != 0:
        exit_with_verdict(None)
    survivor.start_server()
    [(payment_count,)] = group.execute_sql("SELECT count(*) FROM payments", [survivor])
    print("restore:", group.restore_node(repository)[0].output)
    exit_with_verdict(payment_count != 10 and f"force-new-group exited with 0, and the group has {payment_count} of 10 archived payments")
