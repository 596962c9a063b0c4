# A former primary keeps the connections that wait for its disk

## Found by

An independent model tester (consensus).

## Symptom

Clients wait without end, and never reach the new primary: `consensus/former_primary_keeps_hung_connections`.

## Cause

`Connection::Terminate` left the closing to the session's fiber, which cannot be interrupted in a disk read. The report of the
step-down also shares a thread with reads of the engine.

## Fix

A timer shuts the socket, or the proxy's channel, down 3 s after any termination. The health poll repeats the report of a
step-down.

## Failed attempts

None.

## Cost

Such a client sees a closed connection instead of 08006 or 57P01. The fiber keeps its memory until the read ends, and
`statement_timeout` does not interrupt a read, as in PostgreSQL.

## Tests

`WireServerTest.StepDownClosesConnectionWhoseStatementIgnoresCancellation`,
`test_primary_with_hung_table_read_hands_over_and_closes_the_connection`, and the reproduction.
