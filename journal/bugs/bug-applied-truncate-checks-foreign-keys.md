# A replicated TRUNCATE failed on a foreign key

## Found by

Independent model testers (leads and migration).

## Symptom

The subscription stopped if the referencing table was partitioned, or still awaited its copy.

## Cause

`RunTruncation` ran a client's check on a list that lacks those tables.

## Fix

A subscription skips that check, as it does for rows.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`truncate_with_partitioned_child_stops_subscription.py`, `truncate_beside_uncopied_child_stops_subscription.py`.
