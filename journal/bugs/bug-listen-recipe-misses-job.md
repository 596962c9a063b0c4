# The LISTEN recipe missed a job

## Found by

An independent model tester (payments).

## Symptom

Without autocommit, a job that committed between the recipe's `SELECT` and the worker's `COMMIT` was neither read nor notified
(`payments/listen_recipe_misses_job`).

## Cause

`LISTEN` takes effect at `COMMIT`, as in PostgreSQL.

## Fix

The recipe commits `LISTEN` before it reads the table.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, which runs the manual's block.
