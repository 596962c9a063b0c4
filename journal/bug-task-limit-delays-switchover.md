# At a task limit, `promote` took effect after its timeout

## Found by

An independent model tester.

## Symptom

With the primary's `pids.max` reached, `promote` timed out after 13 s. The switchover happened when the limit was raised.

## Cause

The executor of membership requests started its thread at the first request, which stayed queued until that succeeded.

## Fix

The executors of status and membership requests start their threads with the node. Requests for backups, restore points and scans still wait for a
thread. As with any timeout, a request to a paused primary can still take effect later.

## Failed attempts

None.

## Cost

Up to two more idle threads per node.

## Tests

`storage/task_limit_delays_switchover`.
