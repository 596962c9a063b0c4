# Rare uses of portals and transaction modes differ from PostgreSQL

## Found by

An independent model tester (client record).

## Symptom

Six requests get another reply than in PostgreSQL 15: two with a read-only transaction, and four with portals.

## Cause

Not investigated. Most follow from when PostgreSQL ends a portal or an implicit transaction block.

## Fix

None; the bug is open. A match would make `ROLLBACK AND CHAIN` lose `READ ONLY` after an error, and would refuse four requests that succeed.

## Failed attempts

A build returned 25P02 for every failed portal in a failed block. `test_random_message_sequences` then found a sequence for which PostgreSQL returns 55000.

## Cost

None.

## Tests

The `open` entries of `tests/bugs/groups/portals_and_transaction_modes.txt`.
