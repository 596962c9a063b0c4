# flags: open long
"""After a change of repository_key_file, `force-new-group` refuses the only node of a stopped group while the former repository exists.

Promise (runbooks.md, "Lost majority"): the command refuses if the group can still have a primary.
Cause: it cannot decrypt the progress records of that repository, so it cannot exclude a primary that writes them. --control keeps the key.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_archive_interval_ms=100") as group:
    group.found_group(1)
    [node] = group.nodes
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    for name, key in (("former", "ab"), ("current", "ab" if IS_CONTROL else "cd")):
        repository, key_path = group.root / name, group.root / f"{name}.key"
        key_path.write_text(key * 32 + "\n")
        key_path.chmod(0o600)
        run_tallydb("repository", "create", "--data-dir", node.directory, "--repository", repository, "--key-file", key_path)
        node.stop_server(signal.SIGTERM)
        node.update_settings(log_archive_directory=str(repository), repository_key_file=str(key_path))
        node.start_server()
        group.execute_sql("INSERT INTO payments DEFAULT VALUES")
        print(run_tallydb("backup", "--data-dir", node.directory, "--repository", repository, "--key-file", key_path,
                          "--abandon-other-repositories").output)
        require_result(wait_until(lambda: node.get_metrics()["log_archive_lag_entries"] == 0), "the primary does not archive")
    node.stop_server()
    result = run_tallydb("force-new-group", "--data-dir", node.directory, "--confirm", "--archive", group.root / "forced", check=False)
    require_result(result.returncode == 0 or "--accept-unverified-archive" in result.output, result.output)
    exit_with_verdict(result.returncode != 0 and f"force-new-group refuses: {result.output}")
