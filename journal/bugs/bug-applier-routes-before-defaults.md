# A subscription stored rows in the wrong partition

## Found by

An independent model tester (leads).

## Symptom

With a partition column that only the subscriber has, each row was routed by the value of its predecessor.

## Cause

The applier's own routing preceded its own evaluation of defaults.

## Fix

The executor's `Insert` does both. An update or delete of a row that 0.4.0 has misplaced stops with XX001, because the plan would write the indexes of another partition.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscription_routes_row_before_defaults.py`, `test_damage_of_release_0_4_0_stops_the_subscription`.
