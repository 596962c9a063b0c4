# The fault record of release 0.4.0

An independent model tester, who wrote none of the code, listed the promises of the brief and the manual, recorded what clients sent and received while nodes failed,
and checked each record. The tests are in `tests/faults/`, and are marked `long`.

## Promises and their checks

P1 to P6 are those of [Guarantees](../../docs/guarantees.md).

| Promise | Source | Check | Test |
|---|---|---|---|
| An acknowledged commit exists after any crash, once in the log, and on each replica (P1) | Brief | Each node's ledger and log equal the acknowledged transfers, row by row | `test_peak_load.py`, and the next two |
| The data equals a replay of the log; other transactions are atomic; an error means no effect (P2) | Brief | Each balance equals a replay of the history and of the log; `verify`, `compare` | The same |
| Up to 3,000 transactions between engine prepare and log flush resolve alike in both | Brief | A hung log write or sync collects the committers there before the cut | `test_peak_load.py` |
| A prepare stays listed and locked for hours, and its decisions are idempotent (P3) | Brief | Coordinators list, probe locks, repeat and invert decisions | Every scenario; for an hour in `test_long_prepares.py` |
| Replicas show a prefix (P4), also after a crash in a 500 MB transaction | Brief | Snapshots against commit indexes; all rows have one generation | `test_peak_load.py` |
| No acknowledgement without durability (P5) | Brief | P1 after hung and failed writes and syncs | `test_peak_load.py`, `test_combined_features.py` |
| A read on the primary is current (P6) | Guarantees | 100 queued reads on a deposed primary whose earlier entries then commit | `test_saturated_primary.py` |
| Commits and decisions continue without a zone; status reports the tolerance | Zones | A decision and transfers during each outage | `test_combined_features.py` |
| A subscriber applies whole transactions once and in order, after a failover of either side | Logical replication | Each snapshot balances and none goes back; each node ends with the exact ledger | The same |
| Schema changes keep the rows, and are atomic and durable | Schemas | Nine changes of the ledger's own tables; the catalog after each fault; `verify` | The same |
| A key rotation can be repeated, and then every node refuses the old key | Security | Both keys against each node after each fault | The same |
| A backup has each earlier commit; a restore has the prepares, locked | Backup | Restores of backups and of the newest state against the history | The same |
| The proxy repeats and reroutes nothing | Proxy | P1 and P2 for its clients, also when it is killed | The same |
| A rolling upgrade loses nothing; a node can return until the finalization, which resumes | Upgrading | P1 to P6 through each mix of releases | `test_rolling_upgrade.py` |
| No result depends on a prefetch | Design | Writers know which keys of a batch are new, and which parents exist | `test_saturated_primary.py` |
| An outcome lasts for its retention | Guarantees | A gid is refused until then | `test_outcome_expiry.py` |

**Not in this record:** `tallydb migrate` (at most one side accepts writes; each step can be repeated), access rules, certificates and the audit log, PostgreSQL as the other side of a subscription,
the replacement of a primary key, and fleets. Their own tests cover them. No test has 2 TB or 60 groups.

## Results on the final source

**No check found a lost commit or a wrong answer.** The server is 2088a566, built with `make`. All nodes, their [simulated disks](../../tests/power_loss/README.md) and the clients shared one 32-core AMD EPYC virtual machine.

### Power cuts at peak load

Four nodes, 1,000,000 accounts and 3,000 connections, which offer 41,000 transfers/s in an open loop. The table has the acknowledged commits in the last second before each cut, or before the hang that precedes it.
Rates above the offered one are the backlog of the earlier outages. A disk keeps a random subset of its unsynced sectors or, one time in four, none.

| Power cut of | While this hangs | `mix` over TLS | `transfer_pipelined` |
|---|---|--:|--:|
| The primary | | 40,199 | 40,225 |
| All nodes | | 40,411 | 30,017 |
| The primary | Its log write | 55,010 | 29,319 |
| All nodes | The primary's log sync | 67,447 | 33,752 |
| A replica | | 52,149 | 39,179 |
| All nodes | The sync of the replicas' end markers | 70,542 | 53,246 |
| The primary | The sync of its end marker | 67,041 | 78,947 |
| All nodes | The return from the replicas' log sync | 72,989 | 103,414 |
| The primary | | 65,510 | 81,375 |
| All nodes | | 61,826 | 104,338 |
| **Transfers checked** | | 2,648,355 | 3,322,651 |
| Unknown outcomes | | 14,255 | 27,000 |
| CPU steal | | 0.6% | 12%, beside other tests |

### The other tests

These ran beside each other.

| Test | Faults | Transfers | Unknown outcomes |
|---|---|--:|--:|
| A replica applies 500 MB beside the pipelined peak load | Its power cut after the ingestion, at 41,234 commits/s | 2,237,849 | 0 |
| The same, **not passed** | Its power cut at the sync of a staged table file. The rows of all nodes matched, but `verify` exceeded the test's 300 s (see below), so the logs were not checked | About 4.4 million | |
| Rolling upgrade from 0.3.0, seeds 1 and 2 | Six changes of release, half of them by power cut; six more cuts, two of all nodes | 735,105 and 376,767, at 4,900/s | 1,004 and 252 |
| Combined features, seeds 1 and 2 | Nine each; seven schema changes and two backups were interrupted and repeated | 231,122 and 211,054, at 1,960/s | 665 and 512 |
| Reads on a deposed primary; key prefetches; outcome expiry | 6 partitions; 6 kills; 20 power cuts | | |

The group delay adapts to the rate, and the end marker always overlaps, so the peak runs cover both. No key rotation had to be repeated: each command outlasted its fault.

### Findings

- **The time of `verify` grows with the square of the retained log.** Each pass models 48 MB of keys, and reads the whole log and engine again. For 3.3 million transfers it read over 45 GB from 1.2 GB of files, in over three minutes.
  The default retention holds 12 million at peak. So `test_peak_load.py` can time out there. Not fixed; more memory for a pass, or an external sort, would.
- **A backup that ends during a key rotation is not registered.** It exits with 0 and a warning, and `restore` without a target then needs `--archive`. Both seeds of the combined test first failed at that refusal, which the manual
  had named only for a group without a primary. The test now restores the newest state with the option, and without it after another backup.

## Earlier runs, on an overloaded machine

The host took 40 to 60% of the 32 cores, and the load average was 200 to 700. With default timeouts, the primary changed every 5 to 10 s, and a concurrent index build never ended. So the runs marked "reduced" had an
election timeout of 3 s, no handover for delay, and 60 connections. No run found a violation.

| Test | Settings | Result |
|---|---|---|
| Combined features, seed 1 | Reduced, without the two partitions | Passed: seven faults, 67,253 transfers at 62/s, 123 unknown outcomes. Five schema changes and two backups were interrupted |
| Rolling upgrade, seed 1 | Reduced | Passed: 91,531 transfers at 85/s, 411 unknown outcomes |
| Reads on a deposed primary | As committed | Passed |
| Key prefetches | Reduced | Passed: 3,570 rows |
| Peak load; 500 MB | Several | Not completed. The machine reached at most about 2,600 commits/s, and uploaded 200 MB in five minutes |

### One hour with open prepares

`test_prepares_outlive_the_log[one_hour]` passed at dcbeb1d4, on its [third start](long-tests-0.4.0.md): 95 cycles of purge, power cut of all nodes, seed and promotion of the seeded node, with 1,390,300 transfers.
Its checks keep the promise. Six prepares stay undecided for the whole hour. Each cycle waits until their entries are purged, and after each fault both coordinators compare the whole list.
They probe the locks of one random prepare in each step, and of all at the end, when they commit them and check the effect. Its load is only 500 transfers/s, and none of the six is large or holds an escrow reservation.

## Planted errors

| Error | Detected by |
|---|---|
| Every disk ignores the syncs of the log, and loses power | The ledger against the history, without the benchmark's own check |
| The history has one more or one less acknowledged transfer | The ledger, and separately the log |
| One balance is changed; one log entry differs between nodes | The accounts; the digests of the entries |
| The server lets an entry from before a read confirm it (`earlier_entry_confirms_a_read`) | A stale balance, in the third of three rounds. The test now has six |
| A backup is checked against later acknowledgements | The restored transfers |
| A transfer is deleted on the subscriber | Its snapshot check, and its final ledger |
| Preloaded keys or the foreign key are missing; a row has no writer | The three checks of the batch writers |

## What the tester got wrong

- **The file system was not what had limited earlier records to 2,000/s.** They had run `tallydb bench` on one thread, mostly at a low fixed rate. Its `--history` has every attempt at any rate, and one sync serves a whole
  commit group. The checkers would have been the next limit, since they keep each log in memory. `large_history_checker.py` streams the log, in one process for each node.
- **No test on a simulated disk reaches a key prefetch.** A first version ran the double-entry workloads through read errors and power cuts, and passed. A print statement showed that no prefetch had run:
  they need reads that can fail with `EAGAIN`, which FUSE lacks. The test now uses the real file system and kills, and the print showed both kinds on three primaries. So prefetches have no test with power cuts or read errors.
- A cut of a replica waited for a write of its engine's write-ahead log, which replicas do not write. It is now at a random moment.
