# Reserved rows outgrew the log record of their commit

## Found by

An independent model tester (writers), from a lead of another (transactions).

## Symptom

Each `COMMIT PREPARED` failed with 08006 after other updates had enlarged its 16,000 rows:
`writers/prepared_reservation_cannot_commit_after_rows_grow`.

## Cause

The size of the reserved rows was limited only at each reservation, but the commit logs their current images.

## Fix

An assignment took the exclusive lock if it would enlarge a row above 3 KiB ([now relaxed](bug-escrow-excludes-documented-updates.md)), or if the assignments of the row's holders exceed 3 KiB
together. So 16,384 rows stay near 100 MiB, below the record limit of 128 MiB. The rule needs no stored state, so it also holds after a
failover.

## Failed attempts

None.

## Cost

Such an update waits for the row's holders. A prepare whose rows have already outgrown the limit commits once commutative updates have
shortened them.

## Tests

`test_reserved_row_has_growth_limit`, and the reproduction.
Its enlarging updates would now wait for the prepare forever, so it sets `lock_timeout` and accepts 55P03 for those beyond
3,000 bytes. Its checks of the commit are unchanged, and it still fails on 0.2.0.
