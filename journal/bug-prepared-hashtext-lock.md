# A prepared advisory lock on hashtext did not exclude the other release

## Found by

An independent model tester (upgrade).

## Symptom

Beside a prepare of 0.1.0 under `pg_advisory_xact_lock(hashtext('wallet-1'))`, the same transaction passed on an upgraded primary and spent the
balance again (`upgrade/prepared_hashtext_lock_is_lost_by_upgrade`). The same held after a return to 0.1.0.

## Cause

The record stores the key, not its text, and `hashtext` changed in 0.2.0.

## Fix

The key cannot be translated, so the case is detected. Once a process has evaluated `hashtext`, any key can derive from it. From then on, every
advisory lock waits for the restored records of format 1 that can hold one (`two_phase/version1_locks.h`), and before the finalization a prepare with
an advisory lock fails with 55000.

A client that computes a key on another node and sends the number is not detected: for the primary, that run equals one in which the client chose the
same number for another resource. The runbook names this case. Making every advisory lock wait would cover it, but would also stop applications that
never use `hashtext`, including a coordinator that takes a lock before it decides its prepares.

That case stays open as `upgrade/client_hashtext_key_passes_old_prepare`.

## Failed attempts

None was built. Rejected: keeping XXH3 until the finalization changes an immutable function under running sessions, and disagrees with 0.2.0.

## Cost

Availability, only in an upgrade from format 1 and only with `hashtext`: see above. Speed: one atomic load for each call; not measured.

## Tests

`tests/backup/test_version1_definitions.py`: `test_prepared_advisory_lock_excludes_a_key_from_hashtext` and
`test_statement_that_release_1_would_misread_needs_the_finalization`. The reproduction no longer accepts an upgrade step in place of a fix.
