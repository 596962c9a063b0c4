# `RESTART IDENTITY` lifts the fence of a sequence

## Found by

An independent model tester (migration).

## Symptom

Both sides issued the same values after a `TRUNCATE ... RESTART IDENTITY`.

## Cause

The appliers restart the follower's sequence at its `START` value.

## Fix

A fenced sequence has its limit as `START`. That alone left one value: a restarted sequence returns `START` without a check. So a group's subscription does not restart such a sequence, and on PostgreSQL an `AFTER TRUNCATE` trigger of the fence calls it again in the same transaction.

Removing the sequence's owner is impossible for an identity column. A trigger cannot refuse the option, because it does not see it.

## Cost

On PostgreSQL, the fence has one more trigger for each wholly moved table that owns a sequence.

## Tests

`migration/restart_identity_repeats_sequence_value` and `migration/restart_identity_lifts_sequence_fence`.
