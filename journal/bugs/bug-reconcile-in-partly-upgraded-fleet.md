# `fleet reconcile` rolled back a payment whose commit had expired under 0.1.0

## Found by

An independent model tester (upgrades from both releases).

## Symptom

In a fleet that was upgraded one group at a time, `--after-restore` rolled back the second branch of a committed payment:
`payments/reconcile_misses_outcome_in_partly_upgraded_fleet`.

## Cause

A group that was finalized from format version 1 reported that it had never deleted an outcome.

## Fix

The command reads the group's origin from its catalog. The deletions of such a group are unknown until it has recorded one, whose bound
covers the earlier ones.

## Failed attempts

Storing a row before the finalization was rejected, because format version 1 lacks its keyspace.

## Cost

Until then, `--after-restore` needs `--maximum-age-seconds`.

## Tests

The reproduction.
