# The pipeline of an ended client continues

## Found by

An independent model tester (clients).

## Symptom

Its next transaction takes locks, keeps them during a lock wait, and commits afterwards. The manual of the proxy promises a rollback.

## Cause

`Connection::HandleIoEvents` cancels only the running statement, and `ProcessAvailableInput` then runs the buffered messages.

## Fix

That of [the skipped transaction](bug-disconnect-skips-pipelined-transaction.md): the cancellation ends the connection. Input that arrives together with the disconnect still runs and can wait for a lock. PostgreSQL 15 also runs it.

## Failed attempts

One change let the statements before Terminate finish, as PostgreSQL 15 does. It was undone with its test: a client that closed its connection during a
lock wait then kept its locks, against the promised rollback, and two tests had to avoid Terminate. P2 permits the rollback of an unacknowledged statement.

## Cost

None.

## Tests

`clients/proxy_continues_pipeline_of_ended_client`.
