# A pipeline continues after a routine has replaced the cancellation

## Found by

An independent model tester (protocol fixes).

## Symptom

A client disconnects during a routine that catches `query_canceled` and raises another error. Only the pipeline's next transaction commits.
PostgreSQL 15 commits both.

## Cause

[The earlier fix](bug-disconnect-skips-pipelined-transaction.md) ends the connection only for 57014.

## Fix

After a disconnect has cancelled the session, any error ends the connection. A routine that catches the cancellation and returns still decides the outcome of its statement.

## Failed attempts

None was made.

## Cost

An ordinary error also ends the pipeline of a client that has half-closed its socket during that pipeline, without Terminate.

## Tests

`drivers/replaced_cancellation_continues_pipeline`.
