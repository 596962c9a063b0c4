# SERIALIZABLE forgot the reads of a rolled back check

## Found by

An independent model tester (transactions).

## Symptom

Write skew after a caught 23503: `transactions/serializable_ignores_read_of_foreign_key_check`. A successful check or insertion that was
rolled back had it too. In the other direction, `transactions/read_only_serializable_fails_after_txid_current` failed without a write.

## Cause

Constraint checks rely on locks instead of the read set, and a rollback to a savepoint releases those locks. A transaction id made a commit
validate its reads.

## Fix

After its first savepoint, a serializable transaction collects such reads in `LockedReads`. A rollback moves those since its savepoint to
the read set. A commit with an empty write set is not validated.

## Failed attempts

None. Recording every check at once would fail each insertion of a posting beside an update of its account's balance.

## Cost

More 40001 errors after a rollback to a savepoint. Speed: not measured.

## Tests

The reproductions, and `tests/isolation/test_locking_reads.py`.
