# A deferred unique key refused later DDL

## Found by

An independent model tester (record).

## Symptom

`record/deferred_unique_key_refuses_later_ddl`: 55006 after an insertion without a duplicate.

## Cause

Every new key queues a check, and DDL refuses a table with pending events. PostgreSQL queues one only for a possible duplicate.

## Fix

A key that can be locked without a wait and has no duplicate [gets no event](bug-deferred-unique-check-precedes-trigger.md). The first fix ran that test before each DDL statement instead.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `record/deferred_duplicate_survives_ddl`.
