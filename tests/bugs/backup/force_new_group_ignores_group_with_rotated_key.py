# flags: open
"""`force-new-group --confirm` founds a second group beside a running primary if the node has missed a key rotation.

One voter of four is down during `credentials rotate-key --skip-inactive`, as security.md describes. The other three keep committing.
That node cannot reach any member, so its operator follows the runbook "Lost majority". The command exits with 0:
two primaries accept writes under the clients' host list, and `restore` of the running group's repository fails, because the
command has recorded a fork in the shared archive.

Promise O56: `force-new-group` refuses while the group has a primary.
Cause: CheckMajorityIsLost (src/cli/force_new_group_command.cc) counts a member that answers, but refuses the TLS handshake
(kInvalidAuthorizationSpecification), as lost. The rotated certificate's common name has the same group id.
--control omits the rotation.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group("log_archive_directory={root}/repository") as group:
    repository = group.root / "repository"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    primary = group.get_primary()
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", repository)
    stopped_node = next(node for node in group.nodes if node is not primary)
    running_nodes = [node for node in group.nodes if node is not stopped_node]
    stopped_node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        print(run_tallydb("credentials", "rotate-key", "--data-dir", primary.directory, "--skip-inactive").output)
    group.execute_sql("INSERT INTO payments VALUES (1)", running_nodes)
    print("status:", run_tallydb("status", "--data-dir", stopped_node.directory, check=False).output)

    result = run_tallydb("force-new-group", "--data-dir", stopped_node.directory, "--confirm", check=False)
    print("force-new-group:", result.returncode, result.output)
    if result.returncode != 0:
        exit_with_verdict("")
    stopped_node.start_server()
    group.execute_sql("INSERT INTO payments VALUES (2)", [stopped_node])
    group.execute_sql("INSERT INTO payments VALUES (3)", running_nodes)
    print("restore:", group.restore_node(repository)[0].output)
    exit_with_verdict("force-new-group exited with 0 beside a primary; the two primaries have the payments "
                      f"{group.execute_sql('TABLE payments', running_nodes)} and {group.execute_sql('TABLE payments', [stopped_node])}")
