# Two requests get an error that PostgreSQL does not give

## Found by

An independent model tester (client record).

## Symptom

`FETCH` from the portal of `SHOW` fails with 0A000, and `REINDEX` in a read-only transaction with 25006.

## Cause

`FETCH` required a plan, and `REINDEX` counted as a write.

## Fix

Each has its own condition. A replica still refuses `REINDEX`.

## Failed attempts

None.

## Cost

None.

## Tests

`record/fetch_rejects_portal_of_show` and `record/read_only_default_rejects_concurrent_reindex`.
