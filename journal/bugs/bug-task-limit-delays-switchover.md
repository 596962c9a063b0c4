# At a task limit, `promote` took effect after its timeout

## Found by

An independent model tester.

## Symptom

With the primary's `pids.max` reached, `promote` timed out after 13 s. The switchover happened when the limit was raised. `reload` also timed out.

## Cause

The executors of membership and reload requests started their threads at the first request, which stayed queued until that succeeded.

## Fix

The executors of status, membership and backup requests, which include `reload`, start their threads with the node. Requests for restore points and scans still wait for a
thread. As with any timeout, a request to a paused primary can still take effect later.

## Failed attempts

None.

## Cost

Up to three more idle threads per node.

## Tests

`storage/task_limit_delays_switchover`.
