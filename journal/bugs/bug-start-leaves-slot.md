# `start` cannot be repeated after a failover

## Found by

An independent model tester (migration).

## Symptom

Each repetition failed with "slot already exists", and `finish` left the slot.

## Cause

The target's server created the slot, and only the reverse direction dropped an unused one.

## Fix

The command creates, replaces and drops each slot itself.

## Tests

`migration/start_cannot_be_repeated_after_failover`.
