# A prepared advisory lock on hashtext did not exclude the other release

## Found by

An independent model tester (upgrade).

## Symptom

Beside a prepare of 0.1.0 under `pg_advisory_xact_lock(hashtext('wallet-1'))`, the same transaction passed on an upgraded primary and spent the
balance again (`upgrade/prepared_hashtext_lock_is_lost_by_upgrade`). The same held after a return to 0.1.0.

## Cause

The record stores the key, not its text, and `hashtext` changed in 0.2.0.

## Fix

The key cannot be translated, so every advisory lock waits for the restored records of format 1 that can hold one (`two_phase/version1_locks.h`).
A 0.1.0 primary cannot be made to wait. So before the finalization, a prepare with an advisory lock fails with 55000 once the process has evaluated
`hashtext`, from which any later key can derive.

Two clients that fetch the hash of one text from nodes of different releases send different numbers, with or without a prepare. For the primary,
that run equals one in which they lock two resources. The runbook says to compute the key on the locking connection.

## Failed attempts

At first, a lock waited only after the primary had evaluated `hashtext`. A client that kept its key across a restart passed
(`upgrade/client_hashtext_key_passes_old_prepare`). Rejected without a build: keeping XXH3 until the finalization changes an immutable function
under running sessions, and disagrees with 0.2.0.

## Cost

Availability, only in an upgrade from format 1: after a failover, unrelated advisory locks wait too, until those prepares are decided. If the
coordinator itself needs such a lock first, an operator must decide them. Speed: not measured.

## Tests

`tests/backup/test_version1_definitions.py`: `test_prepared_advisory_lock_excludes_a_key_from_hashtext` and
`test_statement_that_release_1_would_misread_needs_the_finalization`. The reproduction no longer accepts an upgrade step in place of a fix.
