# A deferred unique key refused later DDL

## Found by

An independent model tester (record).

## Symptom

`record/deferred_unique_key_refuses_later_ddl`: 55006 after an insertion without a duplicate.

## Cause

Every new key queues a check, and DDL refuses a table with pending events. PostgreSQL queues one only for a possible duplicate.

## Fix

Before such DDL, the checks of an index complete if each of its pending keys can be locked without a wait and has no duplicate. The lock lasts
until the end of the transaction, so the early check is as strong as one at `COMMIT`. Otherwise all of them stay pending.

## Failed attempts

None.

## Cost

While a duplicate is pending, each DDL statement repeats the checks before it. Not measured.

## Tests

The reproduction, and `record/deferred_duplicate_survives_ddl`.
