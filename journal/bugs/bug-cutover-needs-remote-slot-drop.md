# A cutover cannot drop its subscription

## Found by

An independent model tester (migration), and an independent model tester (reports).

## Symptom

After a lost connection, or a change of the source's password, each repetition failed, and both sides refused writes.

## Cause

`DROP SUBSCRIPTION` connects to the publisher with the stored string, and PostgreSQL's fails without the slot.

## Fix

The command detaches the slot, and drops the subscription and the slot through its own two connections.

## Tests

`migration/cutover_cannot_be_repeated_after_slot_drop`, `migration/rotated_password_leaves_both_sides_fenced`.
