# `finish` and `compare` deadlock under load

## Found by

An independent model tester (migration).

## Symptom

Both failed at every attempt while payments wrote `transfers` before `accounts`.

## Cause

They locked all tables in one fixed order.

## Fix

`finish` falls back to one table at a time. After a deadlock, `compare` requests that table first.

## Tests

`migration/finish_and_compare_deadlock_under_load`.
