# A replica without a free socket hid the primary

## Found by

An independent model tester.

## Symptom

libpq stopped at the replica's 53300.

## Cause

The error preceded the TLS negotiation, and libpq tries its next host only after 57P03 in answer to the startup message.

## Fix

A node that is not the primary completes the negotiation, and answers 57P03. It holds at most 16 such sockets, each for at most 3 s; further clients wait in the listen queue. `max_connections` first kept its 53300, as in PostgreSQL, until a second tester showed that it hides an idle primary in the same way. libpq also ignores 57P03 after `AuthenticationOk`, so that buffered message is withdrawn.

asyncpg 0.27 tries its next host only after a socket error or a timeout. A replica could serve it only by closing its listener, which would also refuse administrators and cancellations, or by a reset, after which libpq tries no other host.

## Cost

A TLS handshake for each refused client of a replica.

## Tests

`protocol/full_replica_hides_primary`, `protocol/replica_at_max_connections_hides_primary`, `WireServerTest.FullReplicaAnswersEveryStartupMessageOfABurst`.
Still open, and expected to fail: `protocol/full_replica_stops_host_list_of_asyncpg`.
