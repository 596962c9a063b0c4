# What confirmed voters and the other format 4 changes cost

The question: do the fixes of known losses, the splits of classes on the statement path, and logical publishing without a publication slow the main job?

## Method

Four nodes with 4,000 MB each and the client share an otherwise idle 32-core AMD EPYC virtual machine. Release 0.3.0 (37e24a99) and the candidate alternate,
each on a new group with 2,000,000 accounts. Both get the client of 0.3.0. All loops are closed and short, so these are rates, not latencies.

- Point reads: `pgbench -M prepared -T 4` of one `SELECT` by primary key, on the primary, without TLS. CPU steal was at most 1.3%.
- Transfers: `tallydb bench --workload mix --sslmode require --connections 3000`, for 12 s (10 s in the first series). CPU steal is in parentheses.
- Failover: the same load for 6 s, with SIGKILL of the primary.

Every ledger check passed, also through each failover.

## Second series: 9ccc5597, with logical publishing

| | 0.3.0, runs 1 to 3 | Candidate, runs 1 to 3 | Ratio of medians |
|---|---|---|--:|
| Reads/s, 1 connection | 7,632; 7,531; 7,285 | 7,656; 7,182; 6,797 | 0.95 |
| Reads/s, 16 connections | 105,351; 106,776; 100,310 | 88,984; 82,558; 82,815 | 0.79 |
| Reads/s, 256 connections | 535,177; 549,240; 517,085 | 513,294; 487,150; 459,851 | 0.91 |
| Commits/s, `escrow` | 76,665 (0.7%); 79,289 (0.4%); 76,525 (0.7%) | 79,433 (0.1%); 67,317 (2.3%); 72,212 (0.7%) | 0.94 |
| Commits/s, `exclusive` | 63,267 (0.1%); 62,427 (0.2%); 54,432 (2.2%) | 58,901 (0.2%); 55,580 (0.8%); 58,089 (0.2%) | 0.93 |
| No commit for, `escrow` | 235; 228; 309 ms | 234; 303; 245 ms | |
| No commit for, `exclusive` | 247; 255; 284 ms | 302; 269; 277 ms | |

## First series: 33201daa, before logical publishing

The steal assumes that each run lasted 15 s with its warm-up and check.

| | 0.3.0, runs 1 to 3 | Candidate, runs 1 to 3 | Ratio of medians |
|---|---|---|--:|
| Reads/s, 1 connection | 7,232; 7,203; 7,196 | 6,126; 6,800; 6,934 | 0.94 |
| Reads/s, 16 connections | 106,528; 101,114; 106,673 | 75,883; 85,252; 79,302 | 0.74 |
| Reads/s, 256 connections | 502,395; 517,393; 537,666 | 446,549; 462,772; 516,709 | 0.89 |
| Commits/s, `escrow` | 72,348 (1.5%); 71,944 (1.4%); 78,404 (0.2%) | 65,079 (1.7%); 66,617 (1.4%); 75,790 (0.1%) | 0.92 |
| Commits/s, `exclusive` | 54,037 (2.0%); 59,755 (0.6%); 65,761 (0.2%) | 48,632 (1.9%); 56,966 (0.7%); 56,851 (1.6%) | 0.95 |

## Result

`mix` loses 5 to 8%, and was slower in 10 of 12 pairs. Point reads lose 5 to 26%. Both series agree, so logical publishing has no visible cost without a publication.

No change was timed alone. The likely cause is that a read now [needs a majority](../decisions/restarted-voters.md), and so two probes instead of one; `mix` has
one read for four commits. The split of `StatementScope` is the other change on that path. The workload `transfer`, which has no reads, would separate the two.
