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

## Tried later

| Shortcut or retained state | Result | Fix |
|---|---|---|
| A failed query means that no archive waits | `backup` exited with 0 if the primary stopped while a node archived nothing | The error fails the command. A group without the registry is not queried |
| A backup lists the rows of current members | A member that was removed between a backup's registration and its reading of the rows, and added again, kept a reachable archive that `restore` omitted | The backup lists every reachable row |
| A group without a stored uptime has every commit | After a deletion by 0.1.0 and a finalization by 0.2.0, `--after-restore` rolled back half of a committed payment | A prepare record of format 1 or 2 proves nothing about another group |
| An archive with the same path and id is the same directory | A copy replaced a member's archive at its path. A later backup into the original took itself for that archive, and `restore` omitted the copy | A changed fingerprint makes the row unreachable, until the repositories of the backups name it |

Two cases have no fix left, because their files equal those of a harmless history:

- The original of such a copy is restored without a later backup. No node can write to it, so it is now a copy that ends early, as the manual describes.
  Stopping the archiver until the next backup was rejected: that restore would have the same rows, and the later commits would be in no archive.
- A group of format 3 prepares a payment while another group still runs 0.1.0, which deletes its commit and is then finalized by 0.2.0. That
  finalization erases the origin, and the upgrade manual needs no step through 0.2.0.

## Not tried

- Network file systems, on which the fingerprint needs stable inode numbers.
