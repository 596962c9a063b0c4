# A caught 42501 has no audit record

## Found by

An independent model tester (access).

## Symptom

A function that caught the error left no `denied` record for `pg_authid`, a sequence or a view's table.

## Cause

Two of the places that check privileges wrote the record; the others did not.

## Fix

The exception handler writes it, and the two patches are gone.

## Cost

The record has the role of the handler's function.

## Tests

`access/audit_omits_caught_denials`.
