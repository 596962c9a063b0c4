# `restore` omits the new archive of a voter that was down during the backup

## Found by

An independent model tester (restores).

## Symptom

A voter is down during the backup, and restarts with a new archive while no running node can access the shared repository. `restore` exits with 0 without the later commits. `--archive` restores them.

## Cause

`HasKeptArchive` accepts a progress record from before the backup, and no node can record the change in the repository.

## Fix

A voter that missed the backup needs a progress record after it. `HasKeptArchive` is deleted.

## Failed attempts

Each narrower exception omitted commits: the repository is the same whether the voter has stayed down or archives elsewhere.

## Cost

If a voter has been down since before the newest backup, a restore without a target needs `--archive`, as its hint says.
`test_compressed_prepare_survives_a_seed_and_a_restore` passes that option.

## Tests

`restores/restore_omits_unobserved_archive_of_restarted_voter`.
