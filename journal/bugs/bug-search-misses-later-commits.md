# The search for later commits ignored readable evidence

## Found by

An independent model tester (restores and forced groups).

## Symptom

- `force-new-group` exited with 0 although a progress record showed commits in a lost archive file.
- `restore` returned an abandoned history beside a later backup with a lower index.
- An archive file that could not be opened hid all ends of its repository.
- `restore` ignored a repository in another parent directory that only the restored registry named.
- `repository list` offered an old point of a copy, beside the original with a later one.

## Cause

Each missing fact counted as proof that nothing was later: an unknown checksum, a read error, an absent file. `restore` searched only before the replay, and `list` not at all.

## Fix

Progress records and file names count as ends. A later time counts unless equal checksums show that a clock went back. `restore` searches again from the restored registry, and `list` refuses for a later point elsewhere.

## Cost

The second search can refuse only after the replay. After a clock went back between two backups, `restore` of the newer one can need `--accept-missing-commits`.

## Tests

`backup/force_new_group_ignores_progress_record`, `backup/restore_returns_abandoned_backup_beside_later_one`, and `tests/backup/test_later_commits.py`.
