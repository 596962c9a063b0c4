# Release 0.1.0 on separate machines

Four 8-core AMD EPYC virtual machines ran one node each, and three more ran `tallydb bench` with 1,000 connections each, on
10,000,000 accounts. The [topology file](../../docs/fleet.md) set `memory_budget_mb = 8000`. PostgreSQL 18 ran on the same machines with one
synchronous replica, 8 GB of buffers, and 48 or 96 connections (24 were no faster, and 192 slower).

```sh
tallydb bench --connections 1000 --threads 4 --warmup 4 --duration 12 --no-check --sslmode disable   # on each client machine
tallydb proxy --sslmode require --threads 4         # for the "proxy" runs; bench then connects to it
socket_io_benchmark serve 3000 4 0.0.0.0:15050      # the network's limit; clients: connect 1000 2 HOST:15050
```

**The network limits direct connections.** It is a tunnel in which one thread carries all of a machine's packets. An idle round trip takes
1.8 to 2.3 ms, so 1 ms between replicas was not available. A server that only echoes reaches 68,000 to 93,000 round trips/s on 3,000 connections,
which is 13,600 to 18,500 transfers/s. The hosts are shared, and equal runs differ by up to a factor of two; the last slow-disk round and the direct fault
run overlapped with the [fleet measurement](fleet-0.1.0.md).

## Throughput

Commits/s in alternating closed-loop runs. TallyDB's are counted at the primary, and PostgreSQL's by the clients. After each run the ledger had one
row for each acknowledged transfer, and the sum of the balances was unchanged.

| Workload and condition | TallyDB, direct | TallyDB, through the [proxy](../../docs/proxy.md) with TLS | PostgreSQL | Ratios of the medians |
|---|---|---|---|--:|
| `transfer`, 4-core clients with two threads | 15,312; 21,197; 20,658 | 35,665; 40,537; 41,080 | 1,577; 1,168; 1,441 | 14, 28 |
| `transfer`, 8-core clients | 14,720; 17,385; 14,754 | 29,767; 42,226; 25,767 | 1,485; 1,412; 1,054 | 10, 21 |
| `transfer`, 5 ms between the nodes | 15,134; 16,725; 12,442 | 30,853; 41,631; 37,173 | 1,101; 1,243; 1,073 | 14, 34 |
| `transfer`, disks limited to 500 IOPS | 15,949; 14,514; 14,529 | 15,279; 23,427; 20,292 | 565; 552; 533 | 26, 37 |
| `transfer_pipelined`, 4-core clients | 58,450; 50,633; 78,909 | | 2,120; 1,571; 2,065 | 28 |

- **Direct connections do not reach 40,000 commits/s here** (median 16,300), unless they pipeline. A transfer is 10.5 to 11 packets at the
  primary, of which ten are its five round trips and 0.25 are replication.
- **The proxy doubles that, but reaches 40,000 in only 3 of 18 runs** (median 34,900): the six of the first two rows, and twelve with each machine as
  the primary in turn (26,657 to 39,946). A transfer is then 0.8 packets, and the primary's four SQL threads are the limit. Its host took 0 to 8%
  of its CPU time, most in the slowest runs.
- At saturation without added delays, p99 was 0.7 to 1.1 s direct and 0.2 to 0.7 s through the proxy. No rate had a p99 of 20 ms: at 10,000/s it was
  317 ms direct and 63 ms through the proxy (one run each). Replica lag stayed below 80 ms.
- The client's round trip bounds an account that is locked exclusively, as with `RETURNING`: at 2 ms, to at most 500 commits/s.

## Faults at peak

The three clients ran `--workload mix --duration 215 --history FILE` in a closed loop, beside the [fault suite's clients](../../docs/guarantees.md), which check
replica reads, open prepares, a hot row and schema changes. The primary was cut off for 7 s, lost power, and was cut off in one direction. The group
split into halves for 4 s, and all four machines lost power. Finally the primary's machine was destroyed, and an empty one replaced it under load.

```sh
PYTHONPATH=tests python3 -m operations.check_remote_group GROUP.env --seconds 215             # during the faults
PYTHONPATH=tests python3 -m operations.check_remote_group GROUP.env --histories h0.csv h1.csv h2.csv
```

| Clients | Commits/s, faults included | Longest pause | Acknowledged transfers | Checked steps of the other clients |
|---|--:|--:|--:|--:|
| Direct | 14,748 | 4.8 s | 3,204,009 | 22,795 |
| Through the proxy | 25,403 | 4.6 s | 5,537,756 | 39,004 |

Only the split and the loss of all machines stopped commits for more than about 2 s. No check of P1 to P6 failed: each acknowledged transfer was on all
four nodes, no other transfer was, and every balance equaled a replay of the histories.
