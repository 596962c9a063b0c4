# `TRUNCATE` was refused on a full disk

## Found by

An independent model tester (storage).

## Symptom

`storage/truncate_refused_on_low_space`: 53100, whose hint recommends `TRUNCATE`.

## Cause

The statement first commits the counter of object identifiers, and that record releases no space. `DROP INDEX CONCURRENTLY` and `DETACH PARTITION` commit only catalog rows.

## Fix

At low space the sequencer accepts a record that writes only counters. It treats a catalog change without a put of a user's row like a deletion.

## Failed attempts

None.

## Cost

Other DDL without rows, such as `CREATE TABLE`, also succeeds down to a quarter of `minimum_free_space_mb`, and `nextval` always does.

## Tests

That reproduction; `PipelineTest.AcceptsTheRecordsThatPrecedeADropWhileSpaceIsLow`.
