# `fleet reconcile` rolled back a payment whose commit had expired

## Found by

An independent model tester (payments).

## Symptom

On a restored copy with a longer retention than its source, `--after-restore` rolled back the second branch of a committed payment
(`payments/reconcile_rolls_back_payment_with_expired_outcome`). A high `--maximum-age-seconds` did the same.

## Cause

The command compared a prepare's age with the current retention, not with what had been deleted.

## Fix

Each deletion of outcomes also stores the time of the newest deleted one, in the same log record. A payment with an earlier prepare is only
reported, whatever the options are. The time has a margin for other groups' clocks: an hour, or half of the retention. The age limit stays,
because 0.2.0 stored no such time.

## Failed attempts

None was built. A plain maximum of wall times would keep one forward clock step forever, so the newest outcome is chosen by the group's
uptime.

## Cost

One row in keyspace 8, which older releases do not read. A prepare in the last hour of the retention can already be reported as too old.

## Tests

The reproduction, and `test_maximum_age_does_not_override_a_deleted_outcome`.
