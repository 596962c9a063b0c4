# A reading of sync points and the archive registry

An independent model tester (fleet) read both changes, listed each precondition, and tried those that the code did not check on real processes.
The tests are in `tests/backup/test_archive_registry.py` and `tests/operations/test_fleet_restore.py`.

## Findings

| Shortcut or retained state | Precondition | Result | Fix |
|---|---|---|---|
| A prepared branch excludes an expired commit | The coordinator prepared it | An unprivileged role prepared the gid again after the expiry, and `--after-restore` rolled back the other half of a committed payment | A branch is evidence only for its owner, unless that is trusted |
| A row stays reachable | Every later backup lists the node | After `member remove`, a backup and `member add`, `restore` omitted the node's archive | A backup makes the rows of former members unreachable |
| Only the archives of known voters are required | An available archive has the entry that made the node a voter | Exit code 0 without the commits, for a node that joined or was promoted and had the only archive | Only a known non-voter is exempt, and only beside a voter with an archive |
| A listed fingerprint is reachable for every node | The backup requires that archive | A voter began to share a non-voter's archive, whose absence was no error | The fingerprint of a non-voter matches only that node |
| Any new backup ends the wait of a new archive | Nobody restores the former repository | That restore exited with 0 without the later commits | [A refusal by default](../decisions/archive-registry.md#replacing-an-unavailable-repository) |
| A row is committed before the search for backups | The code did the reverse | Not reproduced: both rows of a backup must commit within one call | One mutex for both registrations |

## Without a finding

Four nodes, with a shared archive and with one each, took inserts from three clients through a rolling upgrade from 0.3.0, and twice each of: a killed primary, a backup with
a node down, a removal and return, and an erased node. After the upgrade and each fault every node archived, and a restore without options had every acknowledged row. So had the restore
after `force-new-group`. That ran after the fixes.

By reading: transaction ids ascend across restores and failovers, a sweep deletes a start before later outcomes, and a primary of 0.3.0 cannot write the empty expiry record again.

## Not tried

- A member that is down during a backup, is removed between that backup's registration and its reading of the rows, and is added again keeps a reachable row that the backup omits.
- A group whose outcomes release 0.1.0 deleted, and which 0.2.0 finalized without storing another, may count as having every commit. It matters only for a prepare that is open since 0.1.0.
- A copy that is mounted at the path of its original has the same path and id, so a running node registers nothing, and the original ends early.
- Network file systems, on which the fingerprint needs stable inode numbers.
