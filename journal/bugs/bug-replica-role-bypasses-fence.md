# `session_replication_role` bypasses the fence

## Found by

An independent model tester (leads).

## Symptom

A batch job's acknowledged insertion on the fenced PostgreSQL side never reached the group. The manual listed this limit.

## Cause

The triggers were ordinary ones, so that the apply worker skipped them.

## Fix

On PostgreSQL they fire always, and exempt a session that has a replication origin.

## Cost

With `--table`, a PostgreSQL follower calls the row trigger: 7 to 10 µs for each inserted row instead of 3 to 4, and 11 to 16 with a filter (200,000 rows, three alternating runs, a loaded machine). A `WHEN` clause on `current_query()` gave 7 to 9 with a filter, because the worker prepares it for each row, and was dropped. A whole database has only statement triggers.

## Tests

`migration/known_replica_role_bypasses_fence`.
