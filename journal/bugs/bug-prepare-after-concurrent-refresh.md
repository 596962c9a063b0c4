# `PREPARE TRANSACTION` failed after `REFRESH CONCURRENTLY`

## Found by

`test_large_prepared_transaction_survives_a_failover`.

## Symptom

0A000, although the manual of 0.2.0 says that it succeeds. No release has this bug.

## Cause

An unreleased change copied the refusal from PostgreSQL, whose concurrent refresh uses temporary tables.

## Fix

The change is reverted.

## Failed attempts

None.

## Cost

A documented difference from PostgreSQL.

## Tests

That test, and `tallydb_prepared_refresh.sql`, which replaces the case that required the refusal.
