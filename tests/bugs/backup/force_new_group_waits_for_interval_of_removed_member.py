# flags: long
"""`force-new-group` waits for the `log_archive_interval_ms` of a node that was removed from the group, here an hour, while every member has 100 ms.

The only override, --accept-running-group, omits the fork record, so `restore` then returns the abandoned history with exit code 0.

Promise (runbooks.md, "Lost majority"): the command observes an archive "for the members' longest `log_archive_interval_ms` plus 1.5 s".
Cause: CheckNoOtherGroupRuns (src/cli/survivor_repositories.cc) takes the maximum over all progress records without an end reason. The record
of a node that was down at its removal keeps that state forever.
--control gives the removed node the members' interval.
"""
import subprocess

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_archive_directory={root}/archive", "log_archive_interval_ms=100") as group:
    group.found_group(3)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    survivor = group.get_primary()
    run_tallydb("backup", "--data-dir", survivor.directory, "--repository", group.root / "archive")
    removed_node = group.create_node()
    removed_node.initialize_joining_node([survivor], "--non-voter")
    removed_node.start_server()
    group.wait_for_nodes([removed_node])
    require_result(wait_until(lambda: len(list(group.root.glob("archive/archive/*.progress"))) == 4), "no progress record")
    removed_node.stop_server()
    config_path = removed_node.directory / "tallydb.toml"
    if not IS_CONTROL:
        config_path.write_text(config_path.read_text().replace("log_archive_interval_ms = 100", "log_archive_interval_ms = 3600000"))
    removed_node.start_server()
    group.wait_for_nodes([removed_node])
    wait_until(lambda: False, 3)
    removed_node.stop_server()
    print(run_tallydb("member", "remove", "--data-dir", survivor.directory, "--member", removed_node.peer_address).output)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    run_tallydb("backup", "--data-dir", survivor.directory, "--repository", group.root / "archive")
    group.kill_nodes()
    try:
        print(run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", timeout_seconds=20).output)
    except subprocess.TimeoutExpired as error:
        exit_with_verdict(f"force-new-group has not ended after 20 s: {error.stderr}")
    exit_with_verdict("")
