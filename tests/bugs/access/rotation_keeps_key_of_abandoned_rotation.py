# flags: open
"""After a successful rotation, the members still accept a key that a holder of the old key has generated.

One machine runs `rotate-key` while a member is down, deletes the FILE.new of that failed attempt, and fails again. The members
that answered now trust generations 2 and 3. The operator then distrusts that machine, and rotates with another copy of the old
file, to another generation 2. That reports success, but the first machine's FILE.new, with the group's public certificate
appended, keeps full control.

Promise: O156 (a rotation ends the access that the old key gave).
Cause: the last step of ApplyRotationStep (src/replication/transport/group_credentials.cc) keeps each root of a higher
generation, and GenerateNextGroupKey knows only the roots of the command's own file.
A rotation that fails passes. --control makes only one failed attempt.
"""
import re
import shutil

from access_controls_support import IS_CONTROL, exit_with_failures, run_group, run_tallydb

with run_group(node_count=3) as group:
    def run_command(node, key_path, *arguments):
        return run_tallydb(*arguments, "--peer", f"127.0.0.1:{node.sql_port + 10}", "--credentials", key_path)

    primary = group.wait_for_primary()
    distrusted_path, operator_path, abandoned_path = (group.directory / name for name in ("distrusted.pem", "operator.pem", "distrusted.pem.new"))
    for path in (distrusted_path, operator_path):
        shutil.copy(primary.data_directory / "group.pem", path)
    replicas = group.get_replicas()
    for attempt in range(1 if IS_CONTROL else 2):
        # The command stops at the first member that is down, so it runs once without each replica.
        for replica in replicas:
            replica.stop()
            assert run_command(primary, distrusted_path, "credentials", "rotate-key", "--timeout", 1).returncode == 1
            group.start()
        abandoned_key = abandoned_path.read_text()
        abandoned_path.unlink()
    if run_command(primary, operator_path, "credentials", "rotate-key").returncode != 0:
        exit_with_failures([])
    certificate = re.search(r"(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----\n", operator_path.read_text())[0]
    abandoned_path.write_text(abandoned_key + certificate)
    exit_with_failures([f"{node} runs `reload` for the abandoned key after the rotation"
                        for node in group.nodes if run_command(node, abandoned_path, "reload").returncode == 0])
