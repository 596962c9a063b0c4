# A commit became visible one key at a time

## Found by

Two independent model testers (transactions, constraints).

## Symptom

Orphans, skipped updates, unique index entries without rows, and `SKIP LOCKED` results with part of a commit:
`transactions/commit_is_partly_visible_during_lock_release`, `constraints/key_share_reads_outdated_cached_row`,
`constraints/escrow_row_precedes_rest_of_large_commit`, `constraints/skip_locked_misses_rows_of_visible_commit`.

## Cause

A commit installs and releases its keys one after another: reserved rows at sequencing, and compact locks only after publication. A request
that joins a row's queue cannot notice that. Three kinds do not join it, and took the committed holder for an open one: `NOWAIT` and `SKIP
LOCKED`, a request for a row that seemed to be an uncommitted insertion, and `KEY SHARE` beside a non-key writer. Rollbacks, also of
prepares and to savepoints, had the same window.

## Fix

`LockTransitions` marks an owner as releasing, and such requests wait until it has finished. The mark holds the commit's log index, and
delays only connections whose dependency or view can include it. That replaced the special case for prefixes in `IsRowVisible`.

The removal of an entry that a valid unique index lacks now fails with XX002, so that a similar defect cannot commit. Entries of other
indexes are deleted without a read, so their removal cannot be skipped.

## Failed attempts

None was built. The testers proposed that every request waits for an ending holder. `NOWAIT` would then wait for the replication of each
large commit, even where nothing of it is visible. Installing all versions before the first release repairs neither `SKIP LOCKED` nor large
commits.

## Cost

Three atomic stores for each commit. On a busy row, a first attempt that meets a releasing holder waits once more, and `KEY SHARE` beside a
writer reads the list of holders. Speed: not measured. No format changes.

## Tests

The reproductions, `tests/isolation/test_locking_reads.py`, `tests/isolation/test_constraint_repair.py`, and the simulator's visibility
scenario ([why it was missed](transaction-simulator-gaps.md)).
