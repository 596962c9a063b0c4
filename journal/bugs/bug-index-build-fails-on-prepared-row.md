# A concurrent index build failed on a row that never committed

## Found by

A model's [reading of the code](bulk-reading.md).

## Symptom

`recorded/index_build_fails_on_prepared_row`: the build failed with 22012, although the prepared row was rolled back.

## Cause

`ComputeIndexAmendment` returned the error of the index expression.

## Fix

It declines the amendment instead, so the build waits for the decision, as in PostgreSQL. After a commit, the catch-up reports the error.

## Failed attempts

None.

## Cost

Such a build waits up to `lock_timeout`.

## Tests

The reproduction.
