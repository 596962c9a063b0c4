# The fault record of release 0.5.0

An independent model tester, who wrote none of the code, recorded what clients sent and received while nodes failed, and checked each record against the promises.
The server is the executable of the Debian package that `make package` built from **b3289811**. All nodes, their [simulated disks](../../tests/power_loss/README.md) and the clients shared one 32-core Intel Xeon virtual machine.

**No fault run lost a commit or gave a wrong answer.** Each passed at its first start on that executable. Separate trials found [two losses in `tallydb migrate`](#findings).

## Promises and their checks

P1 to P6 are those of [Guarantees](../../docs/guarantees.md). The tests are in `tests/faults/`, except "the prepare model", which is the tester's own and is not in the repository.

| Promise | Check | Test |
|---|---|---|
| An acknowledged commit exists after any crash, once in the log, and on each replica (P1) | Each node's ledger and log equal the acknowledged transfers, row by row | `test_peak_load.py` |
| The data equals a replay of the log; other transactions are atomic (P2) | Each balance equals a replay of the history and of the log; `verify`, `compare` | The same |
| 3,000 transactions between engine prepare and log flush resolve alike in both | P1 and P2 after a hung log write has collected them there | The same; `test_power_cuts.py` |
| A prepare stays listed and locked through purges and promotion; decisions are idempotent (P3) | After each fault: the list, the rows, the locks, the exact reserved amount, and repeated and inverted decisions | The prepare model |
| A transaction over two databases is atomic | Each debit has its credit | `test_orchestrator.py` |
| Replicas show a prefix (P4), also after a crash in a 500 MB transaction | Snapshots against commit indexes; all rows have one generation | `test_peak_load.py`, `test_large_transaction_faults.py` |
| No acknowledgement without durability (P5) | Commits during failed and hung writes and syncs | `test_disk_faults.py` |
| A read on the primary is current, and isolation holds (P6) | Queued reads on a deposed primary; serializable list appends | `test_saturated_primary.py`; every scenario |
| Commits continue without a zone, and a minority acknowledges none | Transfers and a decision during each outage | `test_zone_faults.py`, the prepare model |
| A rolling upgrade loses nothing, and a node can return until the finalization | P1 to P4 through each mix of releases | `test_rolling_upgrade.py`, the prepare model |
| Subscribers, backups, schema changes, key rotations and the proxy keep their promises | As in [the previous record](final-audit-0.4.0.md#promises-and-their-checks) | `test_combined_features.py` |

The checks detected planted errors: an ignored log sync, an added and a removed transfer, a changed balance, a changed log digest, and a commit omitted from the prepare model.

## At peak load

1,000,000 accounts and 3,000 connections, which offer 41,000 transfers/s in an open loop. These five runs ran one at a time, with a CPU steal below 0.1%.
The rates are the acknowledged commits in the last second before each cut, or before the hang that precedes it. Those far above the offered rate are the backlog of an earlier outage.

| Power cut of | While this hangs | `mix` over TLS | `transfer_pipelined` |
|---|---|--:|--:|
| The primary | | 40,334 | 40,971 |
| All nodes | | 40,160 | 41,052 |
| The primary | Its log write | 69,132 | 41,101 |
| All nodes | The primary's log sync | 40,553 | 40,777 |
| A replica | | 47,495 | 40,727 |
| All nodes | The sync of the replicas' end markers | 39,939 | 41,475 |
| The primary | The sync of its end marker | 95,866 | 40,865 |
| All nodes | The return from the replicas' log sync | 40,447 | 41,472 |
| The primary | | 40,418 | 40,974 |
| All nodes | | 40,116 | 40,992 |
| **Transfers checked** | | 2,403,942 | 2,472,855 |
| Unknown outcomes | | 14,509 | 27,000 |

| Power cut, beside `transfer_pipelined` | Rate | Transfers | Unknown outcomes |
|---|--:|--:|--:|
| A replica that applies 500 MB, at the sync of a staged table file | 41,191 | 1,173,476 | 0 |
| The same, after the ingestion | 37,648 | 1,096,048 | 0 |
| A zone of six voters, three times, twice with the primary; the prepare model has eight open prepares, all purged from the logs | 40,863 to 41,150 | 2,121,244 | 6,000 |

Both 500 MB runs completed `verify` and the check of all four logs; in the previous record, one had timed out there.
A second `mix` run, beside work that left no core idle, also passed: 1,601,426 transfers and 14,607 unknown outcomes, at 17,814 to 66,207 commits/s.

## At lower rates

These ran beside each other and beside other work, partly with no idle core. The CPU steal was below 0.1%.
The prepare model has four kinds of prepare, of up to 20 MB and 6,001 escrow reservations. One of each kind stays open for the whole run. Each round waits until every node has purged the open ones.

| Test | Faults | Transfers | Unknown outcomes |
|---|---|--:|--:|
| The prepare model, four voters | Four rounds: cuts of all nodes and of the primary, and the promotion of an erased and seeded node; ten decisions in progress at a cut | 100,274 at 982/s | 63 |
| The same, six voters in three zones | As above, with the primary's whole zone; five decisions | 99,757 at 975/s | 68 |
| The same, through an upgrade from 0.4.0 | Each node is cut, upgraded and promoted; seven decisions; a cut of all after the finalization | 60,844 at 980/s | 49 |
| Rolling upgrade from 0.4.0, seeds 1 and 2 | Six changes of release, half of them by power cut; six more cuts, two of all nodes | 369,900 and 373,160 at 4,900/s | 339 and 224 |
| Zones with log-only voters, and with six full ones | 21 and 17 kills, cuts, pauses and partitions, four each without a majority. In the tolerated outages, the first decision took 0.2 to 1.8 s | 277,323 and 261,449 | |
| Combined features, seed 1 | Nine; two schema changes and three backups were interrupted | 199,946 at 1,970/s | 636 |
| 500 MB transactions, four runs | A replica's cut at a chunk's sync, and at the manifest's; while prepared, cuts of all nodes and a seed, and cuts of two zones in turn | | |
| Committers between prepare and log | A cut of all nodes with 2,996 transactions prepared in the engine | | |
| Disk errors; a deposed primary; the orchestrator | Nine cases; six partitions; four rounds of cuts in both groups | | |

## Findings

Both are gaps in the last two fixes of `migrate`. They repeat on the package, and pass without their trigger. ba74975a fixes both, and has the reproductions in `tests/bugs/migration/`.
They pass on the release executable of that commit, as do those of the two earlier fixes.

- **A return omitted a confirmed write.** Release 0.4.0 had cut over and returned a split whose filter has a backslash, from PostgreSQL with `standard_conforming_strings = off`.
  The adoption checked the filters only while PostgreSQL followed, and kept the group's changed one. `legacy_filter_after_return_loses_writes`
- **A repeated `finish` accepted an empty unpartitioned table in place of a renamed partitioned one,** and its script deleted the old side's rows. They remained under the new name. `finish_misses_unpartitioned_replacement`

## Not in this record

- Fault runs on a commit after b3289811. Up to ba74975a, the product differs only in those two checks of `migrate`.
- 2 TB, 60 groups, several machines, real disks, and prepares open for hours: no run exceeded four minutes.
- A rolling upgrade at peak load, or from 0.3.0.
- The log check of a run that purges covers only the retained entries; its ledger check covers every transfer.
- Old disks, damaged files, clock steps, packet loss, outcome expiry, key prefetches, `migrate` under faults, access rules and fleets. Their own tests cover them.
