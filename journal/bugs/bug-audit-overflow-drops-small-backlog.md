# The audit log drops records at a backlog of 14 MB

## Found by

An independent model tester (access).

## Symptom

After a stall, a reader that was 5% faster than the node lost records.

## Cause

The limit applied to the size of the overflow file, which shrank only when no line remained.

## Fix

The limit applies to unread bytes. Lines are appended to one file, which is renamed when the other has been read.

## Cost

The two files can have twice the limit.

## Tests

`access/audit_overflow_drops_records_of_small_backlog`.
