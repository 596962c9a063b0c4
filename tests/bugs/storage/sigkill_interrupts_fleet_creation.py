# flags: long
"""SIGKILL during `fleet start --create` leaves a node directory without tallydb.toml, which a repetition refuses."""
import subprocess
import tempfile
from pathlib import Path

from audit_support import EXECUTABLE, check_equal, exit_with_result, run_command
from fleet_creation_support import Fleet

with tempfile.TemporaryDirectory() as directory:
    fleet = Fleet(Path(directory), "a", "")
    options = ["--topology", str(next(fleet.root.glob("*.toml"))), "--machine", "a"]
    try:
        with subprocess.Popen([EXECUTABLE, "fleet", "start", "--create", *options]) as process:
            while process.poll() is None and not any(fleet.root.glob("data/wallets@a/*")):
                pass
            process.kill()
        result = run_command("fleet", "start", "--create", *options, check=False)
        check_equal(f"exit code of the repetition, stderr={result.stderr!r}", result.returncode, 0)
        if result.returncode == 0:
            check_equal("the group accepts connections", bool(fleet.connect()), True)
    finally:
        run_command("fleet", "stop", *options, check=False)
exit_with_result()
