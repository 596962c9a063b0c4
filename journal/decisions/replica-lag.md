# Replica lag

## Problem

Release 0.1.0 measured from the time at which an entry was committed *and locally durable* until it was applied. A replica
with a frozen disk, or without a network, has no such entry: 20 s behind, it reported lag 0 and HTTP 200.

## Options

| Lag is | Flaw |
|---|---|
| The wall time since the last applied entry | Grows on an idle group; needs synchronized clocks |
| The time since a heartbeat announced the first unapplied entry | After a pause or a partition of 28 s, that heartbeat has just arrived: lag 0 again |
| The time since the heartbeat before that one | Heartbeats that waited in a socket, or in a congested link, look new |
| The same, but a heartbeat is as old as the replica's own response that it echoes | Chosen. An upper bound on one clock, at most two heartbeat intervals too high. Costs one timestamp in each message |

The same echo defines "unknown": no heartbeat younger than an election timeout.
