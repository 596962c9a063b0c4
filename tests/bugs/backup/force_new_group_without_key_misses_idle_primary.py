"""Without the key of an encrypted archive, `force-new-group` on a partitioned copy exits with 0 beside an idle primary.

Promise (runbooks.md, "Lost majority"): the command refuses if a primary still writes to an archive.
Cause: an idle primary changes only its progress record, and the command ignores the records that it cannot decrypt.
--control keeps the key.
"""
import signal
import subprocess

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until


def force_isolated_copy(*arguments):
    return subprocess.run(["unshare", "--net", EXECUTABLE, "force-new-group", "--data-dir", copy_path, "--confirm",
                           "--archive", group.root / "new_repository", "--allow-local-repository", *arguments]).returncode


with open_operated_group("log_archive_interval_ms=100") as group:
    group.found_group(1)
    [node] = group.nodes
    repository, key_path = group.root / "repository", group.root / "key"
    key_path.write_text("ab" * 32 + "\n")
    key_path.chmod(0o600)
    run_tallydb("repository", "create", "--data-dir", node.directory, "--repository", repository, "--key-file", key_path)
    node.stop_server(signal.SIGTERM)
    node.update_settings(log_archive_directory=str(repository), repository_key_file=str(key_path))
    node.start_server()
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    require_result(wait_until(lambda: node.get_metrics()["log_archive_lag_entries"] == 0 and list(repository.glob("archive/*.progress"))),
                   "the primary does not archive")
    node.process.send_signal(signal.SIGSTOP)
    copy_path = node.copy_directory()
    node.process.send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        config_path = copy_path / "tallydb.toml"
        config_path.write_text("".join(line for line in config_path.read_text().splitlines(True) if "repository_key_file" not in line))
    if force_isolated_copy() == 0:
        exit_with_verdict("force-new-group exited with 0 beside an idle primary")
    node.stop_server()
    exit_with_verdict(force_isolated_copy("--accept-unverified-archive") != 0 and "the override does not found the group")
