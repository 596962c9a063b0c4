# A repository accepted, and restored, a history that the group had abandoned

## Found by

Independent model testers (backup, recovery, restores).

## Symptom

After a return to a volume snapshot, `restore` exited with 0 and had the abandoned rows, or `backup` mixed two histories:
`backup/archiver_misses_snapshot_return_after_expire`, `recovery/own_archive_hides_snapshot_return`, `recovery/backup_accepts_other_history_after_purge`,
`restores/backup_ignores_diverged_archive`. Likewise after `force-new-group`: `restores/restore_returns_history_abandoned_by_forced_group`.

## Cause

Histories were compared only at an index that both sides still held. An expiry, a purge or an archive that returned with its node left none. `backup` ignored a recorded
divergence, and `force-new-group` recorded none.

## Fix

- Before its first write, the archiver compares the last entries of the archive and of the newest backup with its own. One that the group has not reached is a divergence.
- `restore`, `repository verify` and `expire` compare the ends of the backup and of each archive. A lower index with a higher epoch or a later time is another history.
- A backup notes that the group has registered it. If the node has purged the backup's last entry, `backup` requires that the group still has that record.
  It also refuses a repository with a recorded divergence.
- `force-new-group` records its index and the new repository in the old archive, if that is writable.

The check of the registration cannot see a backup of release 0.2.0, or one whose registration failed, as `backup` then reports.

## Failed attempts

None.

## Cost

If the clock goes back while an archive ends before the newest backup, a restore can need `--to-index`. Speed: not measured.

## Tests

`tests/backup/test_archive_identity.py` also covers a group that passes the archive's end before it sees the archive, a return together with a new archive, and `expire`.
