"""The clock of a group without an archive is an hour ahead, and is then corrected. The next backup has a higher index, but an earlier time.
`restore` of the older repository beside it, and `force-new-group` on a lagging survivor, both exit with 0 and omit its commits.
The second command also records the new group there, so that `restore` of those commits then needs a target.

Promise (backup.md, "Later commits"; CHANGELOG.md): both commands fail while a repository that they can read has a later backup.
Cause: FoundRepository::FindLaterIndex (src/backup/repository_search.cc) takes a higher index with an earlier time for an abandoned history,
unless that repository's archive has the result's last entry. A repository without an archive never has it, although the epochs are equal.
--control omits the clock step.
"""
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb
from support.clock_offsets import ClockOffsets

with open_operated_group() as group:
    offsets = ClockOffsets(group.root)
    offsets.set_offsets([0 if IS_CONTROL else 3600])
    group.found_group(4)
    group.kill_nodes()
    for node in group.nodes:
        node.command_prefix = ["env", *(f"{name}={offsets.environment[name]}" for name in ("LD_PRELOAD", "CLOCK_OFFSET_PATH"))]
        node.start_server()
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    primary = group.get_primary()
    survivor = next(node for node in group.nodes if node is not primary)
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", group.root / "weekly")
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", group.root / "daily")
    time.sleep(0.5)
    survivor.stop_server()
    offsets.set_offsets([0])
    group.execute_sql("INSERT INTO payments SELECT generate_series(2, 10)")
    run_tallydb("backup", "--data-dir", primary.directory, "--repository", group.root / "daily")
    group.kill_nodes()

    failures = []
    if restored := group.restore_node(group.root / "weekly")[1]:
        failures.append(f"restore exits with 0 and {restored.query_rows('SELECT count(*) FROM payments')[0][0]} of 10 payments")
    if run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", check=False).returncode == 0:
        survivor.start_server()
        failures.append(f"force-new-group exits with 0 and {group.execute_sql('SELECT count(*) FROM payments', [survivor])[0][0]} of 10 payments")
exit_with_verdict("; ".join(failures))
