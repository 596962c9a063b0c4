# A subscription stopped at a row that existed

## Found by

Independent model testers (leads and transactions).

## Symptom

"lacks the row to update", for a keyless row with a computed NaN, and for a row that a local transaction had deleted and inserted again.

## Cause

`RowFinder` compared encoded bytes, which include a NaN's sign. After a lock wait it continued with its old cursor.

## Fix

It compares as the text of the stream would, or by the key of a unique index. It searches all partitions in one state, and repeats the search if the locked row has changed.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`computed_nan_stops_return_direction.py`, `applier_misses_locally_replaced_row.py`.
