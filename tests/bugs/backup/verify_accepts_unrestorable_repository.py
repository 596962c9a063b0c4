"""`repository verify` exits with 0 for a damaged restore point, and for a backup without its engine/FILES; `restore` fails for
both. `repository expire` accepts that backup too, and deletes the only restorable one.

VerifyRepository in src/backup/repository_maintenance.cc does not read restore-points/. CheckCheckpoint in
src/engine/checkpoint.cc takes a missing FILES for a backup of release 0.1.0, and VerifyBackup never compares the directory
with description.engine_files, which `restore` copies. --control damages no file."""
import json
import time
from pathlib import Path

from audit_support import check_equal, exit_with_result, open_group, run_command, wait_until
from backup_support import IS_CONTROL

with open_group(15600, 1, should_start=False) as group:
    repository, topology = group.root / "repository", group.root / "topology.toml"
    topology.write_text(f"""data_directory = "{group.root}/nodes"
secrets_directory = "secrets"
[settings]
memory_budget_mb = 256
log_archive_directory = "{repository}"
[machines]
db1 = "127.0.0.1"
[groups]
wallets = {{ port = {group.base_port}, machines = ["db1"] }}
""")
    run_command("fleet", "init", "--topology", topology)
    try:
        run_command("fleet", "start", "--create", "--topology", topology, "--machine", "db1")
        wait_until(lambda: run_command("fleet", "status", "--topology", topology, check=False).returncode == 0)
        for _ in range(2):
            result = run_command("backup", "--json", "--data-dir", group.root / "nodes/wallets@db1", "--repository", repository)
        run_command("fleet", "restore-point", "--topology", topology, "--name", "end-of-day", "--hold-ms", 5000)
    finally:
        run_command("fleet", "stop", "--topology", topology, "--machine", "db1")

    def check_verify_agrees_with_restore(description, *options):
        verify = run_command("repository", "verify", "--repository", repository, check=False)
        restore = run_command("restore", "--repository", repository, "--data-dir", group.root / f"restored-{time.time_ns()}", *options, check=False)
        print(verify.stdout.strip(), restore.stderr.strip())
        check_equal(f"exit code of `repository verify` with {description}", verify.returncode, restore.returncode)

    point_path = next(repository.glob("restore-points/*.point"))
    content = point_path.read_bytes()
    if not IS_CONTROL:
        point_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    check_verify_agrees_with_restore("a damaged restore point", "--to-point", "end-of-day")
    point_path.write_bytes(content)

    if not IS_CONTROL:
        (Path(json.loads(result.stdout)["path"]) / "engine/FILES").unlink()
    check_verify_agrees_with_restore("a missing engine/FILES")
    if run_command("repository", "expire", "--repository", repository, "--keep", 1, check=False).returncode == 0:
        check_equal("exit code of `restore` after a successful `repository expire`",
                    run_command("restore", "--repository", repository, "--data-dir", group.root / "restored", check=False).returncode, 0)
exit_with_result()
