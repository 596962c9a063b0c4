# A consumer's copy could not follow a table without a primary key

## Found by

An independent model tester (payments).

## Symptom

`payments/copy_recipe_lacks_row_ids`: an update counted twice, and a deletion was missed.

## Cause

The stream identifies such a row by `row_id`, which no SQL returned.

## Fix

The column `tallydb_row_id` returns it, and the manual's procedure copies it. The log has no old images, so the stream cannot identify the row by its
values.

## Failed attempts

None.

## Cost

Consumers must copy such tables again.

## Tests

`test_sql_reads_the_row_ids_of_the_stream`. The reproduction follows the new procedure, and expects the same total.
