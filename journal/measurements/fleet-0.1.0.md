# Fleets of release 0.1.0

## Density

Release 0.1.0 ran 60 groups (240 nodes) with `memory_budget_mb=128` and `log_segment_size_mb=4` on one 8-core AMD EPYC virtual machine; three runs of
`tools/benchmark/run.py density --directory /var/tmp/density`. Its load, 100 transfers/s offered to each group for 15 s,
saturates that machine at 3,270 to 3,685 commits/s.

| Figure | After the start | After the load |
|---|---|---|
| Time until every node serves | 6.7, 6.3, 5.5 s | |
| Private memory of an idle node, maximum | 6.7, 6.7, 6.8 MB | 14.0, 15.0, 14.8 MB |
| CPU of an idle node, mean share of a core | 0.24, 0.25, 0.23% | 0.23, 0.20, 0.23% |
| Disk of a node, maximum | 0.1 MB | 3.2 MB |
| Elections after the first | 0 | 0 |

## 1,000 nodes

Release 0.1.0 ran 250 groups on 67 two-core virtual machines, 15 nodes on each, every group on four different ones, with the settings above and TLS. The
machines form a ring, and a group uses four neighbours. `fleet start --create` took at most 2.5 s on a machine, and `fleet status` 4.3 s. The
load is `tools/benchmark/run.py fleet_load`: the `mix` workload on 10,000 accounts per group, with its ledger check.

### Scaling

Closed loop for 12 s, 8 connections per group, primaries spread evenly, and each group's client on one of its replicas' machines. The machines
are saturated: 15% of their CPU time is stolen, and 17% goes to the tunnel that is their network. Their speeds differ, so all sizes use the same 68
machines, divided into disjoint fleets that are measured one at a time. The sizes alternated in three rounds.

| Groups | Machines | Fleets | Commits/s of a fleet | Mean per group | Against 15 groups |
|---|---|---|---|--:|--:|
| 15 | 4 | 17 | 1,056 to 1,424; mean 1,238 | 82.5 | |
| 60 | 16 | 4 | 4,341; 4,408; 4,483; 4,483 | 73.8 | 89% |
| 250 | 67 | 1 | 18,906; 19,608; 19,619 | 77.5 | 94% |

With all fleets of a size loaded at once, the means are 81.0 (15 groups) and 77.8 (60). A machine's connections (about 685) and packets (15,200 to 16,300/s)
do not grow with the fleet.

### Power loss

For 235 s, clients on three other machines ran 30 transfers/s on each of 208 groups (`--rate 30`) and two-phase payments between the
other 21 pairs (`--pairs`). Random machines lost their unsynced writes and restarted after 4 to 10 s; one returned with an empty disk.
The pause is the time between two acknowledged commits of a group. Release 0.1.0 waited a whole election timeout; elections now [start earlier](../../docs/replication.md#failover).

| Fault | Groups that paused | Shortest | Median | 90th percentile | Longest |
|---|--:|--:|--:|--:|--:|
| One machine, connections reset (8 times) | 23 | 1.27 s | 1.49 s | 1.66 s | 1.74 s |
| Seven machines at once, silent (twice): groups that lost one node | 26 | 1.29 s | 1.54 s | 1.83 s | 2.06 s |
| The same: groups that lost two or more nodes, and so waited for the restart | 28 | 11.0 s | 12.2 s | 14.4 s | 14.4 s |

No other pause exceeded 0.5 s. All 1,451,463 acknowledged transfers were on all four nodes of their group, and no other transfer was. All 29,949
committed payments were in both of their groups, and no transaction stayed prepared.
