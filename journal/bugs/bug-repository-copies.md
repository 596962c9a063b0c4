# A copy of a repository was confused with its original

## Found by

An independent model tester (second test of the backup fixes).

## Symptom

`restore` of a copy replayed the original's later commits, and failed after `expire` of the original (`restores/restore_of_copy_reads_original`).
`repository verify` accepted a copy with a gap (`restores/verify_of_copy_reads_original`). Both were regressions from the check of the voters' archives, and no release had them.
`restore` exited with 0 without the commits in absent archives that began as copies of the repository (`restores/restore_takes_one_archive_for_its_copies`).

## Cause

A backup identified the archive of each member by its path and id. Copies share the id, and the path names the original.

## Fix

`backup` asks every member for the probe file, and records whose archive is the backup's repository. A reader uses the repository that it was given for
those members, and does not open their paths. Another voter's archive must open at its recorded path, be the separate archive of the backup's node, or have
the id and a progress record of that voter among the opened archives. The repository never replaces an archive that lacked the probe while the node's had it.

## Failed attempts

None.

## Cost

One varint for each member in the `archives` file, which no release has yet. Speed: not measured.

## Tests

The three reproductions, in `tests/bugs`.
