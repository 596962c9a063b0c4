# A prepared change of a role did not exclude the other release

## Found by

An independent model tester (upgrade).

## Symptom

Two roles had one name after a prepared `CREATE ROLE` of 0.1.0 (`upgrade/prepared_role_name_is_unlocked_by_upgrade`). `GRANT` passed a prepared `DROP
ROLE`, and `ALTER ROLE` a prepared one.

## Cause

0.1.0 has one lock for all roles. 0.2.0 locks each role and name, which the record of 0.1.0 lacks, and the reverse.

## Fix

A record of format 1 always has the lock of 0.1.0, and statements on roles respect it while such a record can exist (`two_phase/version1_locks.h`).

## Failed attempts

None.

## Cost

A restored prepare of format 1 that changes a role delays the changes of all roles, as in 0.1.0. Speed: not measured.

## Tests

`tests/backup/test_version1_definitions.py`: `test_prepared_role_change_excludes_other_role_changes`.
`test_prepared_role_lock_excludes_the_other_release` in `tests/operations/test_upgrade.py` runs both directions.
