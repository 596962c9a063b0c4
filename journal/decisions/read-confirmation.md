# Reads on the primary: lease or confirmation

## Problem

The primary answered reads under a lease on its monotonic clock. A hypervisor can stop that clock
while it pauses a virtual machine. The others then elect a new primary and commit, and the old one
resumes with up to 0.9 s of lease left. The manual listed this as a limit, but P6 promises that a
pause costs time and never a right answer. The simulator now has this fault
(`SimulatedProcess::Suspend`), and the planted bug `reads_trust_a_stopped_clock` is the old behaviour.

## Options

| Option | Result |
|---|---|
| Also compare the wall clock, or `CLOCK_BOOTTIME` | Not built. A guest derives all its clocks from one source, so they can stop together |
| One `ConfirmEpoch` call per reply, which was the fallback for a lapsed lease | Not timed. Each reply would take the Raft mutex, which the commit path needs, and wake its event loop separately. It also cleared the barrier in a callback, whichever reads had followed |
| Numbered rounds, shared by all replies (`ConfirmationQueue`) | Chosen. One Raft call per round, and one wake-up per event loop and round |
| Several rounds in flight | Not built. It would save about half a round trip under load, at one message to each replica per read |

A reply asks for its round only when it is about to be sent. A pipeline that ends in `COMMIT` needs
none, because a majority accepts the commit after its reads. Neither does a group of one voter.

## Measurement

pgbench and four nodes on one 8-core AMD EPYC virtual machine,
200,000 accounts, three alternating runs of 4 s. Transactions per second.

| Script | Connections | Lease | Confirmation |
|---|--:|---|---|
| Point read | 1 | 23,151; 25,827; 24,060 | 2,728; 4,447; 4,018 |
| | 16 | 262,536; 258,613; 256,669 | 45,072; 50,322; 55,324 |
| | 512 | 242,201; 294,870; 271,880 | 224,228; 231,045; 220,630 |
| Transfer | 1 | 639; 966; 497 | 695; 742; 855 |
| | 16 | 7,396; 9,255; 5,998 | 8,371; 8,575; 7,642 |
| | 512 | 25,665; 31,337; 23,796 | 26,512; 29,094; 27,124 |
| Read, then transfer | 1 | 683; 933; 728 | 311; 681; 509 |
| | 16 | 7,643; 9,356; 6,822 | 3,821; 5,689; 4,723 |
| | 512 | 25,783; 26,462; 26,237 | 19,611; 23,505; 19,458 |

The run with 311/s made me suspect a second round or a timer. `pgbench -r` on another machine showed
neither: the `SELECT` takes 0.29 ms instead of about 0.06 ms, and the other statements do not change.

A repetition on the final code was noisier; [performance-0.1.0.md](../measurements/performance-0.1.0.md#read-confirmation) has its ranges. One connection made
1,500 to 5,073 reads/s against 21,664 to 30,057. At 512 connections, each pair of runs differed by 0 to
23% for point reads and by 6 to 15% for a read with a transfer.

## Decision

Confirmation is the default. It adds one round trip to a read (0.2 to 0.6 ms on loopback) and costs up to
26% of the saturated throughput of workloads that read. The main job does not pay, since its
statements only write. `read_lease = true` keeps the lease for machines whose clocks never stop.

## Cheaper rounds

A read cost three sends, then a wakeup of two replicas, of the primary's transport thread and of its event loop, and it
first waited for the round in flight. Sixteen connections reached a fifth of the lease's rate.

| Change | Removes |
|---|---|
| Two of four voters confirm, and only the replica that answered the last heartbeat first is asked. The others are asked after 2 ms | Two of three messages, and the wait for the second answer |
| Up to four rounds in flight, at least 30 µs apart | The wait for the previous round |
| A request notes the next round number when it arrives, and every log entry starts a round | The whole round for a read that waited for a commit. A test checks this with `read_confirmation_waits_total` |
| Transport threads poll for 150 µs while confirmations are frequent and commit groups small | The wakeups, if cores are idle |
| Answer outside the Raft mutex | Not built. A replica already answers on its transport thread, before its sync; the mutex now spins briefly |

I first meant to note the round when a statement registers with the reply barrier. But a statement registers again after
its lock wait, and one registration can span a `Bind` and a much later `Execute`. So the round belongs to the protocol
message, and any path outside one takes a fresh round.

The first timing is from an overloaded machine, where polling turns itself off: 4,850 reads/s on one connection and
27,919 on 16, against 15,700 and 170,573 with the lease.
Later runs, with 7 to 20% CPU steal, gave 16 to 20% of the lease's rate on 16 connections. No gain is shown yet.

## Probes from the event loops

The rounds above still crossed four threads: event loop, the replica's transport, the primary's transport, event loop. On a virtual machine
a wakeup of a halted core costs 50 to 300 µs, more than the rest of a read. The polling that should hide it was bistable: it began after 32
messages at most 600 µs apart, which a path of sleeping threads never reached.

| Option | Result |
|---|---|
| No confirmation for later statements of a transaction block | At READ COMMITTED each statement promises every earlier commit. Above that level it is safe for snapshot reads only, which would need a second exemption from the reply barrier. Not built |
| Each loop reads the primary's shared peer connections | Needs a mutex around each TLS session, and wakes every loop for every response. Not built |
| **Each loop has its own connection to one replica** | No thread switch and no Raft mutex on either node. The replica returns its epoch and boot nonce, and the primary compares them with its `ReadWitness` list |

The model got the rule first; `weakened/probe_ignores_nonce` finds the stale read in 15 steps. The simulator detects the two planted probe bugs
at seeds 1,236 and 4,494. Rounds remain for five or more voters, for a silent or failed probe, and for replicas of release 0.1.0.

pgbench's `select-only` with four nodes on one 8-core machine, medians of three alternating runs of 1 s:

| Connections | Rounds | Probes | Lease | PostgreSQL 18 |
|--:|--:|--:|--:|--:|
| 1 | 1,418 | 6,161 | 12,041 | 5,081 |
| 16 | 16,923 | 85,310 | 153,150 | 87,777 |
| 256 | 71,397 | 133,627 | 206,030 | 39,844 |

That column includes the [new polling thresholds](commit-latency.md). Without them, on another machine, probes took one connection from 3,718
to 7,596, 16 from 77,996 to 78,532, and 256 from 114,474 to 155,753. So at 16 connections, rounds were as fast whenever their polling had started.
Across a network of 2 to 5 ms, probes and rounds are equal.

Variants at 16 connections, switched every 200 ms in one run of 20 s, relative to the chosen design:

| Variant | Point reads | sysbench's read-only statements | TPC-C-like |
|---|--:|--:|--:|
| Send the probe at the first reply, not after the poll | 0.96 | 1.04 | 1.00 |
| Overlap probes after 25 µs, not 250 | 0.94 | 1.05 | 0.99 |
| Each loop asks another replica, not four loops the same | 0.87 | 0.90 | 0.94 |

Wrong guess: spreading the loops over all replicas would be best. It only makes three threads poll or wake instead of one.
The opposite is wrong too: with 16 loops on 32 cores, one replica for all gave 50,466 reads/s against 104,358.

## A majority again

Two of four voters confirm a read only if neither has forgotten anything. A restarted replica was excluded by its boot nonce, but a primary that returns to a memory
snapshot keeps its nonce, and a lagging witness then confirmed a stale read. A read now needs a majority, whose probes are sent in parallel, so five and six voters use probes too.
That also removed the rule that a replica confirms reads only after a round that follows its start. See [restarted-voters.md](restarted-voters.md).

## The cost of the second probe

With the majority, 16 connections fell to 0.79 of release 0.3.0's reads, and the closed loop of `mix` to 0.94.

**Reads.** One thread of a replica answers 50,000 to 60,000 probes a second. Release 0.3.0 sent half of 105,000 probes to its busiest replica, and the
majority sent three quarters of 83,000 to one, so both rates were that limit. A replica now moves the connections of the primary's loops to one
`LoopCallResponder` thread for every eight of its own event loops.

Thousands of reads/s of `pgbench -M prepared`, with four nodes on an idle 32-core machine and 200,000 accounts on tmpfs: median (range) of three runs of 1 or 2 s.
The host withheld under 0.5% of the CPU time. Release 0.3.0 was not in these runs.

| Responders; how they wait | Loops per witness | 1 connection | 16 | 64 | 256 |
|---|--:|--:|--:|--:|--:|
| None | 4 | 9.3 | 83 (77 to 83) | 112 (90 to 125) | 454 (417 to 473) |
| None | 1 | 8.2 | 91 (85 to 92) | 139 (114 to 190) | 457 (435 to 471) |
| One; as the transport's thread | 1 | 9.2 | 94 (94 to 97) | 185 (170 to 201) | 481 (476 to 500) |
| **Two; the same** | **4** | 9.6 | 108 (105 to 116) | 211 (208 to 238) | 428 (399 to 452) |
| Two; the same | 1 | 9.5 | 114 (109 to 115) | 238 (235 to 246) | 411 (410 to 440) |
| Two; sleeping | 4 | 6.0 | 77 (77 to 81) | 212 (212 to 227) | 464 (450 to 482) |
| Two; polling for 100 µs | 4 | 7.7 | 111 (109 to 112) | 237 (233 to 238) | 415 (412 to 419) |
| Three; polling for 100 µs | 1 | 7.9 | 129 (121 to 133) | 232 (215 to 232) | 415 (398 to 427) |

The polling costs 6% at 256 connections, where it takes cores from the primary and the client; replicas on their own machines would not. One loop per witness lost 13% on eight cores, above.
In another series, on a disk and just after a load of 2,000,000 accounts, the gain was smaller: 80, 102 and 89 against 110, 106 and 105 for release 0.3.0 at 16 connections,
and 309, 351 and 313 against 400, 379 and 397 at 256. That difference is not explained. Not built: sharing one probe among the loops, which would make a read wait for another loop.

**`mix`.** Each of 16 loops has a read every 800 µs, so almost no reads share a probe, and the two probes add half a round trip to each commit's 5.3.
A read outside a transaction that has waited for 2 ms, with at least eight connections still queued, now waits for the acknowledgements of the next log entry
instead. The rule cannot lower the rate, because it applies only while the loop has a backlog. Such a read also waits while the log stalls.
Under that backlog, with two loops, the primary's CPU time per commit is 0.95 (0.83 to 0.99) of that with probes, and a replica's 0.88.
