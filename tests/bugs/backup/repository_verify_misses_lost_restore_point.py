"""If the file of a restore point is lost, `repository verify` passes and no node writes it again, but `restore --to-point` fails.

The archive still has the entry that validates the point. One group without the point makes it useless for the whole fleet. A damaged file is not
replaced either, and makes `repository list` (step 1 of "Restore a fleet") and `repository expire` fail, whichever point it belongs to.

Promises O17 (`repository verify` reads every restore point, and fails at any damage or gap after the oldest backup) and O93 (nodes repair the archive).
Cause: only LogArchiver::Worker::WriteEntries calls ArchiveRestorePoints. VerifyRepository and ArchiveScrubber read the validating entries, but do not
compare them with restore-points/, and FindRestorePoint (src/backup/restore_point.cc) reads nothing else.
--control keeps the file.
"""
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until
from topology_support import write_topology

with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100", "scrub_interval_seconds=1") as group:
    repository = group.root / "repository"
    group.found_group(4)
    run_tallydb("backup", "--data-dir", group.nodes[0].directory, "--repository", repository)
    topology = write_topology(group.root, {"wallets": (group, group.nodes[0])})
    run_tallydb("fleet", "restore-point", "--topology", topology, "--name", "end-of-day", "--hold-ms", 5000)
    require_result(wait_until(lambda: "end-of-day" in run_tallydb("repository", "list", "--repository", repository).output), "the point is not archived")
    if not IS_CONTROL:
        time.sleep(1)
        for path in repository.glob("restore-points/*"):
            path.unlink()
        time.sleep(4)
    verification = run_tallydb("repository", "verify", "--repository", repository, check=False)
    result, restored = group.restore_node(repository, "--to-point", "end-of-day")
    exit_with_verdict(verification.returncode == 0 and not restored and f"`repository verify` prints {verification.output!r}, but: {result.output}")
