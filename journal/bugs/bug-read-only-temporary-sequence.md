# A read-only transaction cannot advance a temporary sequence

## Found by

A model that read the manual and the journal.

## Symptom

`nextval` gives 25006. PostgreSQL returns a value.

## Cause

The access mode was tested before the sequence was known.

## Fix

`nextval` and `setval` accept a temporary sequence on the primary.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`transactions/read_only_transaction_refuses_temporary_sequence`.
