# A read of a sequence waited for ALTER SEQUENCE

## Found by

An independent model tester (record).

## Symptom

`record/sequence_read_waits_for_prepared_alter`: `SELECT last_value` failed with 55P03.

## Cause

The read took `ROW EXCLUSIVE`, as `nextval` does. It also locked the row of the counter, which the prepared transaction deletes.

## Fix

A `SELECT` takes `ACCESS SHARE` and no row lock. It repeats if the sequence has another counter after the read.

## Failed attempts

The first version refreshed the catalog by the node's catalog version, which follows a published view with a delay. Of 168,675 reads beside
`ALTER SEQUENCE`, 137 found the old counter deleted and returned the start value. The session now takes a view before the refresh.

## Cost

One more catalog refresh for each read. Not measured.

## Tests

The reproduction, `record/sequence_read_waits_for_open_alter` and `record/sequence_read_finds_deleted_counter`.
