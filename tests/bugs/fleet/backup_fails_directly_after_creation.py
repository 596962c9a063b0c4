# flags: open long race
"""`backup` fails if it directly follows the `fleet start --create` that completes a group.

Promise (backup.md): a backup can be taken from any running node.
Cause: `fleet start` returns before the group is founded, and `backup` does not wait for the node. --control waits until the group serves.
"""
import tempfile
from pathlib import Path

from audit_support import check_equal, exit_with_result, run_command
from fleet_creation_support import Fleet
from transactions_support import IS_CONTROL

for machines in ("a", "abcd"):
    with tempfile.TemporaryDirectory() as directory:
        fleet = Fleet(Path(directory), machines, "")
        try:
            fleet.run_on_machines("start", "--create")
            assert not IS_CONTROL or fleet.connect(), "the group was not founded"
            result = run_command("backup", "--data-dir", fleet.root / "data/wallets@a", "--repository", fleet.root / "repository",
                                 "--allow-local-repository", check=False)
            check_equal(f"the error of the backup with {machines=}", result.returncode and result.stderr, 0)
        finally:
            fleet.run_on_machines("stop")
exit_with_result()
