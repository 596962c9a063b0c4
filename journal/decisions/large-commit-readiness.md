# Replicas before a large commit

## Problem

A node reads all staged files before it ingests them, because the commit deletes the rows from which they could be built again. It also flushes its memtable.
[Replicas did both on the apply thread](../bugs/bug-large-decision-stalls-commits.md).

## Options

| Option | Verdict |
|---|---|
| Drop the verification, or trust an old one | Not built: a file that was damaged during a long prepare would enter the engine |
| Exempt the lag from the throttle | Not built: reads on replicas and a failover would wait for the backlog instead |
| A log record that announces the commit | Not built: the archive, the change stream and `verify` would have to know it, and the acknowledgement needs a message anyway |
| A call that the primary repeats every 20 ms (chosen) | Keeps no state that a restart or a failover could lose. The applier's own check is unchanged, so a lost call costs only time |

- The primary waits for a majority, as the throttle does. It gives up on a replica that fails, or whose staging has not advanced for `disk_timeout_ms`. Beside log-only voters it sends the calls but waits for none, because a stopped engine throttles nobody there.
- A verification expires after 10 s, but the slowest required node can need longer. Repeating it on the faster nodes need not converge, so each call extends a verification that has not expired.
- The flushes follow the verifications, in up to five rounds over all nodes. With a separate loop on each node, the first to finish would fill its memtable while it waits for the last.

## Results

The slowest small commit, in single runs on a loaded machine. The first two rows' old values are the testers'.

| Case | Before | After |
|---|--:|--:|
| 500 MB at 125 MiB/s | 3.5 s | 0.04 s |
| 20 MB beside memtables of 408 MB | 1.0 s | 0.02 s |
| 120 MB at 40 MiB/s, after a failover | 2.5 s | 0.04 s |
| The same, with one replica at 8 MiB/s | 2.5 s | 0.05 s |
| The same, with damaged files on all nodes | The primary stepped down | 0.57 s |
| The same, after a restart of the replicas; with one stopped | Not run | 0.04 s; 0.11 s |
| `ROLLBACK PREPARED`; `COMMIT` | Not run | 0.02 s; 0.08 s |

The decision of 120 MB took 3.0 s before and 3.1 s after. In two alternating runs on four nodes, 25 transactions of 8 MB took 12.1 and 11.6 s before, and 11.9 and 13.0 s after.
Beside log-only voters, with delayed reads of the staged files, the slowest small commit took 0.19 s. Before `upgrade finalize`, the primary sends no call.
