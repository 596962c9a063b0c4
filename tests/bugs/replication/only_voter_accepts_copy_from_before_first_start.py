"""An only voter starts on a copy that was made directly after `init` or `restore`, and loses every later commit.

Cause: only the server wrote the file `origin`. --control makes each copy after the first start.
"""
import signal

from consensus_support import (IS_CONTROL, PASSWORD, check_equal, exit_with_result, open_group, run_command, wait_until)


def check_copy_is_refused(node, command_name):
    if IS_CONTROL:
        node.start_server()
        group.wait_for_nodes([node])
        node.stop_server(signal.SIGTERM)
    copy_path = node.copy_directory()
    node.start_server()
    group.commit_sql("CREATE TABLE payments (note text)", [node])
    node.stop_server(signal.SIGTERM)
    node.restore_directory(copy_path)
    node.start_server()
    wait_until(lambda: "member confirm" in group.get_status_text(node) or node.query_rows("SELECT 1"), 3)
    check_equal(f"the copy after `{command_name}` serves", bool(group.try_connect(1, [node])), False)
    node.confirm_directory()
    group.wait_for_nodes([node])


with open_group(0, assigns_group_ids=False) as group:
    founder, restored = group.create_node(), group.create_node()
    (group.root / "password").write_text(PASSWORD)
    founder.initialize_directory("--password-file", group.root / "password")
    group.credentials_path = founder.directory / "group.pem"
    check_copy_is_refused(founder, "init")

    repository = group.root / "repository"
    run_command("backup", "--data-dir", founder.directory, "--repository", repository, "--allow-local-repository")
    run_command("restore", "--repository", repository, "--data-dir", restored.directory, "--port", restored.sql_port,
                "--set", "memory_budget_mb=256")
    group.credentials_path = restored.directory / "group.pem"
    check_copy_is_refused(restored, "restore")
exit_with_result()
