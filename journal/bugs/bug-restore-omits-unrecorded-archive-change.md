# `restore` omits an archive whose change no node could record

## Found by

The author of [the check of stopped voters](bug-restore-omits-unobserved-archive-of-restarted-voter.md).

## Symptom

A node archives after the newest backup, and then changes its archive. No node can access the repository from then on, or all run a release before 0.3.0.
`restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

The repository has no successor record.

## Fix

Open.

## Failed attempts

None was built, because no check can succeed. The repository has the same files as after the loss of every node just before the change, and that restore must succeed.
A node that refused the new archive would archive those commits nowhere.

## Cost

None.

## Tests

`restores/restore_omits_archive_changed_while_unmounted` is open.
