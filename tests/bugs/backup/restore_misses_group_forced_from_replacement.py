# flags: open
"""After `force-new-group` on a replacement that voted before its seed ended, `restore` of the old repository exits with 0 and the abandoned history.

Each node has its own directory on a network volume as its archive. A replacement votes during its seed, and two other voters are then lost.
As the runbook "Lost majority" says, the survivors finish the seed without a primary, and the replacement, which has the newest log, founds the new group.
Neither that command nor the later restore prints a warning, and the restored group lacks every commit of the new one.

Promise O101: after `force-new-group`, `restore` from the old repository fails and names the new one.
Cause: RecordForcedGroup (src/cli/repository_creation.cc) writes the fork record only to the survivor's own archive, without a check that a restore finds it.
A node registers its archive only while it serves and has a primary (LogArchiver::Worker::RunRound), so no backup or successor file names this one.
--control lets the seed end before the loss of the majority.
"""
import re
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, start_tallydb, wait_until

with open_operated_group("log_retention_seconds=1", "log_archive_interval_ms=100") as group:
    repository = group.root / "repository"

    def configure_archive(node):
        path = group.root / f"archive{node.index}"
        run_tallydb("repository", "create", "--data-dir", node.directory, "--repository", path)
        node.update_settings(log_archive_directory=str(path))

    def get_status_text():
        return run_tallydb("status", "--data-dir", primary.directory, check=False).stdout

    def is_replacement_voter():
        members = next(report["members"] for report in group.get_status(primary)["nodes"] if report.get("role") == "primary")
        roles = {member["peer_address"]: member["role"] for member in members}
        return roles.get(replacement.peer_address) == "voter" and roles.get(failed_node.peer_address, "non-voter") == "non-voter"

    group.found_group(4)
    for node in group.nodes:
        node.stop_server(signal.SIGTERM)
        configure_archive(node)
        node.start_server()
        group.wait_for_nodes([node])
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); CREATE TABLE padding (payload text)")
    for _ in range(60):
        group.execute_sql("INSERT INTO padding SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8192)")
    primary = group.get_primary()
    failed_node, lost_node, other_survivor = (node for node in group.nodes if node is not primary)
    require_result(wait_until(lambda: int(re.search(r"primary +\S+ +\d+ +(\d+)\.\.", get_status_text())[1]) > 1, 60), "the primary does not purge its log")
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository)

    failed_node.stop_server()
    replacement = group.create_node()
    replacement.initialize_joining_node([primary], "--non-voter", "--set", f"seed_rate_mb_per_second={100 if IS_CONTROL else 1}")
    configure_archive(replacement)
    replacement.start_server()
    replacement_command = start_tallydb("member", "replace", "--data-dir", replacement.directory, "--member", failed_node.peer_address)
    require_result(wait_until(is_replacement_voter), "the replacement does not vote")
    if IS_CONTROL:
        replacement_command.wait(60)
    time.sleep(1.5)
    other_survivor.stop_server(signal.SIGTERM)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES", [primary])
    time.sleep(0.5)
    for node in (primary, lost_node):
        node.stop_server()
    replacement_command.kill()

    replacement.stop_server(signal.SIGTERM)
    if run_tallydb("force-new-group", "--data-dir", replacement.directory, check=False).returncode != 0:
        replacement.update_settings(seed_rate_mb_per_second=100)
        for node in (replacement, other_survivor):
            node.start_server()
        require_result(wait_until((replacement.directory / "engine").exists, 60), "the seed does not finish")
        time.sleep(1)
        for node in (replacement, other_survivor):
            node.stop_server(signal.SIGTERM)
    for node in (replacement, other_survivor):
        print(f"node{node.index}:", run_tallydb("force-new-group", "--data-dir", node.directory).stdout.splitlines()[0])
    forced = run_tallydb("force-new-group", "--data-dir", replacement.directory, "--confirm")
    print(forced.output)
    replacement.start_server()
    for _ in range(9):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES", [replacement])

    result, restored_node = group.restore_node(repository)
    print("restore exits with", result.returncode, result.output)
    is_unreported = restored_node and "do not restore" not in forced.stderr
    exit_with_verdict(is_unreported and f"restore exits with 0, and has {group.execute_sql('SELECT count(*) FROM payments', [restored_node])[0][0]} of 10 payments")
