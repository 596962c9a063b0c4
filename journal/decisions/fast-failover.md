# Fast failover

## Problem

Every failover took a whole election timeout, 1.2 s at the client. That wait protects a lease, which is off by default.
The targets are 0.25 s without a commit after the primary's process is killed, and 0.6 s after its machine falls silent.

## Detection

| Option | Result |
|---|---|
| A reset ends the vote embargo | `tests/models/fast_failover.cc`: three spurious resets depose a healthy primary |
| A *failed reconnection* ends it | Chosen. One more round trip |
| A shorter `election_timeout_ms` | Also makes the primary step down when two replicas stall |
| Suspect after 0.4 timeouts, or three times the longest recent silence | Chosen. The cost: a first stall of over 0.4 s on a quiet host now causes an election |

`raft_failover_benchmark`, simulated time with a 1 ms round trip, p50 / p99 / maximum in ms:

| Fault | Before | After |
|---|---|---|
| Process killed | 1064 / 1185 / 1204 | 10 / 16 / 18 |
| Machine silent | The same | 409 / 415 / 416 |
| Disk error, which gains only from a jitter of 10 instead of 200 ms | 46 / 162 / 192 | 7 / 13 / 15 |

Four real nodes ran 17 minutes at 50 commits/s on a 32-core machine with a load average of 28 to 88, while `ss -K` reset
every peer connection each 5 s (3,105 resets). There was no election. A unit test covers a simulated hour.

## The rest of the time

`tools/benchmark/run.py failover`, 3,000 connections, 10,000 transfers/s, on that loaded machine, so only the proportions count.
With the new detection alone, a kill cost 418, 446 and 500 ms:

| Step | ms | Change |
|---|--:|---|
| The kernel frees the process's memory before it closes any socket | 70 to 160 | None. It grows with the memory, until the silence timeout is the earlier signal |
| It closes 3,000 client sockets before the peer listener, whose descriptor is lower | 40 to 140 | Peer sockets get the highest descriptors. Then 204, 395 and 487 ms |
| Election | 10 to 70 | |
| 3,000 logins advance in lock step | 100 to 260 | Connections start four per pass of a loop's queue. Then 360, 315 and 417 ms, at twice the machine load; the slowest transfer rose to 2.4 to 3.1 s |

Login pacing by itself, with a kill at 40,000/s over TLS, on two otherwise idle machines with CPU steal. It stays, because it shortens
the gap in every run; its effect on the slowest transfer is within the noise.

| Logins | Time without a commit, ms | Slowest transfer, s | Steal |
|---|--:|--:|--:|
| Paced | 257, 243, 239; 239, 251, 390 | 5.8, 5.1, 5.1; 1.4, 1.1, 1.2 | 20 to 29% |
| Not paced | 659, 454, 410; 499, 654, 417 | 9.9, 3.4, 3.0; 4.4, 0.8, 0.5 | 5 to 35% |

[performance-0.2.0.md](../measurements/performance-0.2.0.md#failover) has the paced runs with little steal.

## Wrong guesses

- The simulated hour had elections, and I blamed a replica that resumes from a pause with an expired embargo. A timer to
  detect that changed nothing and was removed: the test paused two replicas at once, so the primary rightly stepped down.
- A node whose prepare thread hangs looks healthy as a replica. One seed in 2,500 elected it three times, once as the
  chosen successor. A primary that has stalled now campaigns after the others for five disk timeouts.

## Elections in simulated time

| Event | What happens | Median | Maximum |
|---|---|---|---|
| The primary's process ends | Its port refuses a reconnection, and the replicas elect the one with the newest log | 10 ms | 18 ms |
| The primary pauses, is isolated or loses power | The replicas elect after 0.4 timeouts of silence | 0.41 s | 0.42 s |
| The primary can send but not receive | It resigns after one timeout | 1.09 s | 1.10 s |
| The primary's disk fails | It resigns at once | 7 ms | 15 ms |
| `tallydb promote`, or a clean shutdown | The successor campaigns at once | 3 ms | 0.35 s |
| Every node restarts | Each waits one timeout before it votes | 1.01 s | 1.20 s |
| A replica fails | Commits continue | 0 | 0 |

The times run until the new primary has committed its first entry. They come from 5,000 elections
each in simulated time, with a 1 ms round trip and syncs of at most 0.2 ms
(`build/raft_failover_benchmark`). A real node adds its syncs and the time to apply its backlog, and
a client the time to reconnect.
