# Foreign key queries combined two views

## Found by

Four independent model testers (transactions, history, constraints, schema).

## Symptom

Cascades changed the rows of another parent, orphans committed, and `VALIDATE CONSTRAINT` accepted one:
`transactions/cascade_changes_rows_of_another_parent`, `history/cascade_changes_reassigned_child`,
`history/cascade_orphans_renumbered_child`, `constraints/partitioned_parent_lookup_mixes_two_views`,
`transactions/parent_deleted_while_unique_child_moves`, `schema/validate_foreign_key_misses_moved_orphan`.

## Cause

Each `kLatest` read took a new view, so a scan joined an old index entry to a newer row. It did not test that row's key, and took an absent
row for a deleted one, although it could have moved. A direct lock above READ COMMITTED, and the validation of a foreign key, drew the same
conclusion from an absent key.

## Fix

Each run of a table scan pins one `LatestState`. The lock then sees every later change, and the query restarts as it does without an index.
An entry without a row, or whose unchanged row fails the conditions, is XX002. A direct lock whose index entry leads to no row fails with
40001 above READ COMMITTED, as in PostgreSQL. A validation reads children and parents from one state, and no later version of the child
excuses a violation.

## Failed attempts

The first fix kept a list of partitions from before the wait for their locks, which gave a false 23503
(`lockcheck/foreign_key_check_misses_partition_after_wait`, from a model tester of that fix). The scan now selects again if the catalog has changed.

The testers proposed one view for a whole query. A scan of a partitioned table reads each partition's current definition, so
an index that was rebuilt during a lock wait would be empty in that view. One view for each partition suffices, because a move between
partitions checks its parent.

## Cost

A scanned foreign key query tests each row twice. Speed: not measured. No format changes.

## Tests

The reproductions, `tests/isolation/test_locking_reads.py`, `tests/isolation/test_constraint_repair.py`, and `check_constraints.py` without
`--fixed-keys`.
