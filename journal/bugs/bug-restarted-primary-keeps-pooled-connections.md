# A restarted primary keeps the connections that were meant for the primary

## Found by

An independent model tester (clients).

## Symptom

A pool's connections refuse writes with 25006 for their whole lifetime: `clients/restarted_primary_keeps_pooled_connections`.

## Cause

Only a step-down of the running process started the minute in which a refused write closes its connection.

## Fix

A start begins it too, if the Raft state records an epoch as the primary. While the node is the primary again, 25006 comes from a
read-only transaction, and closes nothing.

## Failed attempts

None.

## Cost

This also applies to a node that lost the role long before its restart. It does not apply to the first start after an upgrade,
because earlier releases do not record that epoch.

## Tests

`WireServerTest.RestartedPrimaryClosesConnectionAfterRefusedWriteUntilItIsElected`, and the reproduction.
