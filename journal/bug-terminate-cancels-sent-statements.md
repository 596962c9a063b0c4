# An orderly disconnect cancelled statements that were already sent

## Found by

A comparison with PostgreSQL 15 for [the pipeline of an ended client](bug-pipeline-of-ended-client.md).

## Symptom

A client sent a statement and Terminate, and closed its socket while the statement ran. PostgreSQL commits it; the node rolled it back. It had not been acknowledged.

## Cause

`Connection::HandleIoEvents` cancelled the running statement at every disconnect.

## Fix

At a disconnect, the node reads the remaining input, and does not cancel if that ends with Terminate. Unlike PostgreSQL, it still cancels in three cases, so that an ended client releases its locks:

- There is no Terminate. A half-close and a killed client send the same FIN.
- The running statement is in a transaction block, and no other statement message follows.
- More than 64 KiB of input remain in the socket.

## Failed attempts

None.

## Cost

After Terminate, a statement keeps its locks during a lock wait and can commit later, as in PostgreSQL. A cancel request still ends it.

## Tests

`clients/terminate_cancels_sent_statements`.
