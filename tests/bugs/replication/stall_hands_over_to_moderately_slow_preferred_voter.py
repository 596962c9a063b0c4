# flags: open long race
"""A stall of 6 s on the other disks still moves the role to a preferred voter that needs 70 ms for a sync, which is slow by its own policy.

Promise (C95): a primary hands over to a preferred voter once that has been healthy for ten timeouts.
Cause: HasAcceptableDelay caps the lowest delay at max_primary_delay_ms, and then multiplies it by kDelayRatio. So a stall raises the
limit from 50 to 200 ms, although the candidate is slow by IsSlow. --control omits the stall.
"""
import contextlib
import pathlib
import tempfile
import time

from access_support import IS_CONTROL, exit_with_failures
from operations.node_settings import change_settings
from support.commands import run_tallydb
from support.power_loss_disk import PowerLossDisk
from support.replica_group import HOST, ReplicaGroup

with contextlib.ExitStack() as stack:
    directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    disks = [stack.enter_context(contextlib.closing(PowerLossDisk(directory / f"node{index}"))) for index in range(3)]
    group = stack.enter_context(contextlib.closing(ReplicaGroup(directory, node_count=3, election_timeout_ms=1000)))
    group.start()
    group.promote_node(group.nodes[0])
    group.wait_for_replicas()
    disks[2].add_rule("delay", ["sync"], delay_ms=70)
    for node in group.nodes:
        change_settings(node, preferred_primaries=[f"{HOST}:{group.nodes[2].sql_port + 10}"])
    run_tallydb("reload", "--dir", group.directory)
    time.sleep(6)
    for disk in [] if IS_CONTROL else disks[:2]:
        disk.add_rule("delay", ["sync"], delay_ms=100)
    time.sleep(6)
    for disk in disks[:2]:
        disk.clear_rules()
    time.sleep(1)
    failures = [f"{path.name}: {line}" for path in sorted(group.directory.glob("*.log")) for line in path.read_text().splitlines()
                if "switchover to a preferred primary" in line or "a sync and a round trip" in line]
exit_with_failures(failures)
