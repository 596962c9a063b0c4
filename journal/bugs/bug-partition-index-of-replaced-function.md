# A partition's index and a statement used different versions of a function

## Found by

An independent model tester (index rebuilds and replica access).

## Symptom

A `STABLE` function missed a row while an indexed function was replaced: `schema/partition_read_misses_row_after_replacement`. An insertion
stored a duplicate in a partition that was attached after a change of `STRICT` or a default:
`schema/attached_partition_uses_previous_function`.

## Cause

The scan searched the index of its snapshot with a key of the current function. The check for the opposite order compared only function
bodies.

## Fix

Both cases fail with 40001, by the comparison that decides a rebuild.

## Failed attempts

The first fix ignored dropped and renamed functions: `schema/partition_read_misses_row_after_recreated_helper`. The second ignored
new overloads, renamed schemas and replaced views, as an independent model tester (query results) showed with
`schema/partition_read_misses_row_after_new_overload`. Any change of a routine, view or type, or of a schema's name, now counts.

## Cost

That 40001 can occur at READ COMMITTED, also after a `REINDEX` beside the change of an unrelated view, type or schema. A function that the bodies do not name
no longer counts (`schema/partition_read_fails_after_unrelated_replacement`), unless they have dynamic SQL, a default, a quoted name, a handler, a relation or a user-defined type.

## Tests

The reproductions.
