# The pipeline of an ended client continues

## Found by

An independent model tester (clients).

## Symptom

Its next transaction takes locks, keeps them during a lock wait, and commits afterwards. The manual of the proxy promises a rollback.

## Cause

`Connection::HandleIoEvents` cancels only the running statement, and `ProcessAvailableInput` then runs the buffered messages.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`clients/proxy_continues_pipeline_of_ended_client`.
