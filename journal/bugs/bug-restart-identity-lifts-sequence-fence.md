# `RESTART IDENTITY` lifts the fence of a sequence

## Found by

An independent model tester (migration).

## Symptom

Both sides issued the same values after a `TRUNCATE ... RESTART IDENTITY`.

## Cause

The appliers restart the follower's sequence at its `START` value.

## Fix

A fenced sequence has its limit as `START`. That is partial: a restarted sequence returns `START` without a check, and `START` must be in the range, so the follower returns the limit once before it fails. A trigger cannot refuse the option, because it does not see it.

## Cost

None.

## Tests

`migration/restart_identity_repeats_sequence_value`; still open: `migration/restart_identity_lifts_sequence_fence`.
