# Rare uses of portals and transaction modes differ from PostgreSQL

## Found by

An independent model tester (client record).

## Symptom

Two requests get another reply than in PostgreSQL 15. `ROLLBACK AND CHAIN` keeps `READ ONLY` after an error, and a failed portal of `ROLLBACK` has another SQLSTATE.

## Cause

PostgreSQL resets the access mode at the error, before the chain copies it. The portal's SQLSTATE was not investigated.

## Fix

In release 0.3.0: None; the bug is open. A match would make `ROLLBACK AND CHAIN` lose `READ ONLY` after an error.

Since 0.4.0: `TransactionBlock` stores the modes at the start of the transaction, those of a chain included, and an error
restores them. It never lowers the isolation level: a retry through `ROLLBACK AND CHAIN` after 40001 could then lose an update. The SQLSTATE is still open.

## Failed attempts

A build returned 25P02 for every failed portal in a failed block. `test_random_message_sequences` then found a sequence for which PostgreSQL returns 55000.

Another build gave the chain of a failed transaction the default access mode. It then accepted an `INSERT` that PostgreSQL refuses with 25006:
a transaction that got `READ ONLY` from a chain keeps it after an error. Recording the origin of the mode was not tried.

## Cost

None.

## Tests

The `open` entries of `tests/bugs/groups/portals_and_transaction_modes.txt`.
