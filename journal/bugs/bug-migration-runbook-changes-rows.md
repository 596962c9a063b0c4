# The runbook for a move from PostgreSQL changed rows

## Found by

An independent model tester (upgrade).

## Symptom

It exited with 0, but a trigger had doubled balances and replaced times, and a first value had lost its leading U+FEFF
(`upgrade/migration_runbook_changes_rows`). Another order of columns exchanged their values.

## Cause

It created the whole schema before `COPY`, which fires triggers, skips a byte order mark, and had no column list.

## Fix

The commands fail if the target table or a partition has an enabled trigger, name the source's columns, and escape a leading U+FEFF. Triggers are
created after the load.

## Failed attempts

None.

## Cost

`sed` rewrites the temporary file once; not measured.

## Tests

The reproduction, which no longer skips its trigger when the runbook mentions one, and now requires that the other tables move.
`test_move_matches_columns_by_name_and_refuses_a_trigger_of_a_partition` in `tests/operations/test_runbooks.py`.
