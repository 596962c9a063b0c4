# "Starting from a copy" lost commits and applied a rename twice

## Found by

Independent model testers (recovery, payments).

## Symptom

`payments/copy_recipe_loses_commits_on_replica`, `recovery/stream_copy_applies_rename_twice`.

## Cause

The procedure did not order the copy after the start of the stream, and took no table lock. As in PostgreSQL, a REPEATABLE READ transaction on the
primary resolves names in the newest catalog.

## Fix

The procedure calls `tallydb_wait_for_index`, and locks the tables before it takes its snapshot.

`payments/copy_recipe_lacks_row_ids` stays open, and no fix was attempted: it needs a system column for the row id. Its script passed as soon as the manual mentioned primary keys, and no longer does.

## Failed attempts

None.

## Cost

Schema changes of the copied tables wait from the start of the copy.

## Tests

The reproductions, and `test_copy_procedure_of_the_manual_excludes_a_concurrent_rename`, which runs the manual's SQL.
