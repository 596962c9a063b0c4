# A cutover misses a subscription into a partition

## Found by

An independent model tester (migration).

## Symptom

That subscription wrote behind the fence, and the target lacked its rows.

## Cause

Only the OIDs of the published tables were checked.

## Fix

The check covers their ancestors and partitions, and is repeated behind the fence.

## Tests

`migration/cutover_misses_subscription_into_partition`.
