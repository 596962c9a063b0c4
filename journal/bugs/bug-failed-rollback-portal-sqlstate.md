# A failed `ROLLBACK TO` portal gives 55000

## Found by

An independent model tester (protocol).

## Symptom

A second Execute gave 55000, where PostgreSQL gives 25P02.

## Cause

A failed block admits a transaction exit statement, also from a portal that has failed.

## Fix

`Portal::Run` tests the block first for such a portal. The portal of a simple query keeps 55000, as in PostgreSQL.
The first fix missed that, which seed 11 of `test_random_message_sequences` showed.

## Cost

None.

## Tests

`protocol/failed_rollback_portal_has_other_sqlstate`.
