# A read-only transaction cannot advance a temporary sequence

## Found by

A model that read the manual and the journal.

## Symptom

`nextval` gives 25006. PostgreSQL returns a value.

## Cause

Not investigated.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/read_only_transaction_refuses_temporary_sequence`, marked `open`.
