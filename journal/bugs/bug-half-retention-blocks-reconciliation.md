# Reconciliation refuses a payment that is younger than the retention

## Found by

An independent model tester (reconciliation).

## Symptom

`--after-restore` reports an undecided payment as too old at 60% of the retention, without an outage or a clock error. Release 0.2.0 rolls it back.

## Cause

[The limit on the age of a prepare](bug-slow-clock-and-outage-hide-commit.md) is half of the retention, however old the newest deleted outcome is.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`payments/half_retention_blocks_reconciliation` is open.
