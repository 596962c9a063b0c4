# A primary whose event loops spin keeps its role

## Found by

An audit of the promises by a model (promise-audit.md).

## Symptom

Clients get no reply, and no failover follows: `consensus/known_c1_spinning_primary_keeps_role`.

## Cause

`BlockedThreadDetector` counted only a thread that used no CPU time. It also missed a thread that blocked before its first poll.

## Fix

A loop that uses 10 s of CPU time without running a posted task counts as blocked. A long statement yields, and time in which
other processes have the CPU does not count. New connections avoid a blocked loop. After a step-down, the accept thread shuts that
loop's sockets down.

## Failed attempts

Shutting the sockets down at each poll also closed new connections during their login. libpq does not try its next host after
that, so clients never reached the new primary. Now it happens once, and later logins end with their `connect_timeout`.

## Cost

A statement that does not yield for 10 s of CPU time causes a switchover. Each proxy connection takes a second descriptor.
One such statement is [fixed](bug-large-arguments-depose-primary.md). A `CASE` with 100,000 branches
under `GROUP BY` ignores its timeout for 6 s. About 50 other statements with large patterns, numbers, arrays, documents or texts of the query
yielded or ended within 2 s.

## Tests

`WireServerTest.ReportsSpinningLoopAndClosesItsConnectionsAfterStepDown`, `WireServerTest.DoesNotReportLongStatementThatYields`,
and the reproduction.
