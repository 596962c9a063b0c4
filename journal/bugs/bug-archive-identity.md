# A restore omitted the archive that had the newest commits

## Found by

Independent model testers (backup, recovery, restores).

## Symptom

`restore` exited with 0 without archived commits, or refused a covered time, while `repository verify` and the metrics reported nothing:
`backup/backup_omits_new_separate_archive`, `recovery/restore_ignores_changed_archive_setting`, `recovery/backup_host_path_hides_node_archive`,
`recovery/other_repository_hides_archive_gap`, `recovery/restore_to_time_uses_newest_archive`, `recovery/restore_ends_at_archive_of_stopped_node`,
`restores/restore_ends_at_archive_of_removed_node`.

## Cause

`backup` took a repository for the node's archive if the paths were equal or the last index was high enough. A restore read one archive, that of
the newest backup. The gap metric started at the newest backup in any repository.

## Fix

- A repository has a random id. A backup records the id of its node's archive, an index that it had reached, and the other members' archives.
- A node whose setting changes writes the successor into the former archive, and retries until that is available.
- `ArchiveSet` opens all of these, and the commands read their union. Without a target, an absent archive or successor, another id at the path, an archive
  that ends too early and a damaged progress record are errors. So are the absent archive of another voter, and an archive whose node has recorded its removal.
- The group's registry has a row for each repository id. The gap starts at a backup that this archive continues, and an archive that the node's backups do not record is a gap.

[Later fixes](bug-restore-omits-voter-archives.md) extend this. One case remains, because the files that `restore` can read are equal in two runs:

| Run in which the result is complete | Run in which it is not | What the product does |
|---|---|---|
| The group stops at N | The node changes its archive at N, or gets its first one, and can never write to the backup's repository or archive | The gap alert fires until the next backup |

## Failed attempts

The first version only printed a note for the absent archives of other voters, which left the loss. The second exempted the backups of non-voters, which left it for those.

## Cost

If voters archive on their own machines, a restore without a target needs `--archive`. `backup` asks every member, and waits up to 2 s for each one that hangs. Its registration logs two entries. A restore without a target needs the successor even if other nodes
continued the former archive, until the next backup. Release 0.2.0 ignores the new files and fields. Speed: not measured.

## Tests

`tests/backup/test_archive_identity.py`, and the reproductions.
