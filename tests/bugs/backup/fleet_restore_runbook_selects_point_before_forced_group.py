"""After "Lost majority" in one group, step 1 of "Restore a fleet" selects a restore point from before that event, and every later payment is lost.

The forced group archives to a repository inside its old one, and the topology keeps the old path. The operator has taken the backup that
`force-new-group` asks for, and a later restore point is in the archives of both groups. Step 1, run as written, lists only the old repository,
which says nothing of its successor. `restore --to-point` accepts the old point, because it precedes the fork. Every command exits with 0.

Promises O166 (the runbooks work as written) and O36; step 1 says that it finds the newest point that all repositories have.
Cause: RunRepositoryList (src/cli/repository_command.cc) ignores the record of `force-new-group`, and the step does not look for group-* directories.
--control omits the loss of the majority.
"""
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from operator_support import EXECUTABLE, IS_CONTROL, OperatedGroup, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until
from topology_support import write_topology

STEP_1 = re.search(r"## Restore a fleet.*?\n1\. .*?```sh\n(.*?)```", (Path(__file__).parents[3] / "docs/runbooks.md").read_text(), re.DOTALL)[1]

with open_operated_group("log_archive_directory={root}/repositories/wallets", "log_archive_interval_ms=100") as wallets:
    repositories = wallets.root / "repositories"
    repositories.mkdir()
    merchants = OperatedGroup(wallets.root, ["log_archive_directory={root}/repositories/merchants", "log_archive_interval_ms=100"], first_index=10)
    groups = {"wallets": wallets, "merchants": merchants}
    current_repositories = {name: repositories / name for name in groups}
    try:
        for name, group in groups.items():
            group.found_group(4 if group is wallets else 1)
            run_tallydb("backup", "--data-dir", group.nodes[0].directory, "--repository", repositories / name)
        topology = write_topology(wallets.root, {name: (group, group.nodes[0]) for name, group in groups.items()})

        def create_point(name):
            run_tallydb("fleet", "restore-point", "--topology", topology, "--name", name, "--hold-ms", 5000)
            for path in current_repositories.values():
                require_result(wait_until(lambda: name in run_tallydb("repository", "list", "--repository", path).output), f"{path} lacks the point {name}")

        create_point("january")
        if not IS_CONTROL:
            survivor = wallets.nodes[0]
            require_result(wait_until(lambda: run_tallydb("compare", "--data-dir", survivor.directory, check=False).returncode == 0), "a replica lags")
            for node in wallets.nodes:
                node.stop_server(signal.SIGKILL)
            run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm")
            survivor.start_server()
            wallets.connect([survivor]).close()
            shutil.copy(survivor.directory / "group.pem", wallets.root / "secrets" / "wallets.pem")
            current_repositories["wallets"] = next(repositories.glob("wallets/group-*"))
            run_tallydb("backup", "--data-dir", survivor.directory, "--repository", current_repositories["wallets"])
        create_point("february")
    finally:
        merchants.kill_nodes()
    wallets.kill_nodes()
    step = subprocess.run(["bash", "-c", STEP_1], capture_output=True, text=True,
                          env={**os.environ, "REPOSITORIES": str(repositories), "PATH": f"{Path(EXECUTABLE).parent}:{os.environ['PATH']}"})
    point = step.stdout.strip().strip('"')
    print(f"step 1 prints {step.stdout!r}, and {step.stderr!r} on stderr")
    is_stale = point == "january" and "force-new-group" not in step.stderr
    exit_with_verdict(is_stale and all(wallets.restore_node(repositories / name, "--to-point", point)[1] for name in groups)
                      and "step 1 selects the point january without a warning, and both restores exit with 0, although february is archived")
