# `start` copies the triggers of an earlier fence

## Found by

An independent model tester (leads).

## Symptom

The schema copy failed with `schema "migration" does not exist`.

## Cause

The dump excluded the fence's schema, but not its triggers.

## Fix

The dump has everything, and the restoring transaction drops the schema of each migration. That also keeps the fence of a running split from a second target.

## Tests

`migration/start_copies_triggers_of_lifted_fence`.
