# Increments with a large scale made a decision fail

## Found by

A lead of an independent model tester (record).

## Symptom

`record/large_scale_increments_enlarge_reserved_rows`: `COMMIT PREPARED` of 15,000 reserved rows lost its connection.

## Cause

A `numeric` column without a precision takes the scale of its delta. A zero with a scale of 255 enlarged each value from 3 to about 110 bytes.
The bound on the growth of reserved rows counts only assignments. With both, the computed size of the images exceeds the 128 MiB of a log record.

## Fix

A delta with a scale above 36 takes the exclusive lock. A value then has at most 28 bytes. From format 5, such a sum [counts as an assignment](bug-escrow-excludes-documented-updates.md) instead.

## Failed attempts

None. A limit of 18 was rejected, because an ordinary quotient such as `1 / 4::numeric` has a scale of 20.

## Cost

Such an update waits for the holders of the row.

## Tests

The reproduction, and the cases with `round` in `record/checked_commutative_update_locks_exclusively`.
