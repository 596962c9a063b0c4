# Zones

Four voters in three zones put two in one, and its loss stops all commits. Nothing told the operator so.

## Zones as labels

| Question | Chosen | Rejected |
|---|---|---|
| Where a zone is stored | In the membership. The setting `zone` only applies when a node joins | A setting that each node publishes: a layout would change node by node, with no command to refuse it |
| A voter without a zone | It fails with every zone | A zone of its own, which overstates the tolerance |
| What a change is checked against | Healthy voters, after the announced promotions | The current state, in which a restart could refuse a repair |
| A refused join | The node becomes a non-voter; the successor of an erased voter is exempt | No admission, which `status` could not show |
| The arithmetic | `Quorum` is asked for every set of failures, outside the Raft lock | A formula, which would repeat the rules for joint memberships and unconfirmed voters |
| Primaries of a fleet | A default `preferred_primaries`, in the order of the file | The order of the names, in which a new group moves other primaries |

None of these options was measured. Only one rebuilding voter counts, because the apply throttle exempts only one.

## The model of log-only voters

`tests/models/log_only_voters.cc` checked their design before it was built. Its extension to reads, repair, the archive and large transactions
showed that the design lacked these rules:

| Rule | Variant with the counterexample |
|---|---|
| An engine permits the discard of another only if it is behind no log's start | `outdated_engine_permits_discard` |
| A new log starts at or before the archived index | `log_starts_after_archive` |
| The index that permits a purge stays before the first chunk of an unfinished large transaction | `purge_ignores_staged_chunks` |
| A log-only voter that has discarded its log does not vote until it has caught up | `vote_after_log_discard` |
| A log-only voter starts unconfirmed too. This matters with five voters, so during each conversion from four | `log_only_voter_starts_confirmed` |

A wrong guess: that a gap follows if only log-only voters purge without regard to the archive. With three full voters, one entry and two faults,
94,278 states had no counterexample. The variant `purge_ignores_archive` therefore applies to every voter.

The extensions are checked one at a time. The model has no epochs or messages: a read is a property of quorums, and permissions and confirmations are atomic.

## Log-only voters in the server

The first version was withdrawn because simulator seed 1416 never converged. The guess was a removed node that is not readmitted. The cause was another member: the operator had named a
log-only node as the successor of one of three full voters. The change was accepted, its promotion was refused for ever, and the simulated operator waited for it.
The count of full voters is now checked after the announced promotions.

| Question | Chosen | Reason |
|---|---|---|
| A log behind the purge point | It restarts at the durable point of a sender with an engine | That point is committed, and has a membership |
| The archive | Only full nodes write it, and fetch what they lack from any member's log | Its registry is in the engine. The unarchived log keeps its four copies. The variants `safe/archive_on_full_voters` (381,462 states) and `safe/archive_on_three_full_voters` have no gap, although log-only voters purge and start a log without regard to the archive |
| A replaced voter that is down | It stays a non-voter with a `successor_id` until that node has an engine | It may only be restarting, and is then a fourth copy and a donor |
| A log-only node at a full voter's address | It joins as a non-voter | A wrong flag would silently cost a copy |
| A join under release 0.3.0 | The request has its member in a new field | An independent model tester (audit) found that such a primary dropped the flag, and admitted a full voter that never got an engine |

### The apply throttle

The design waits for max(min(k, 2), k - 1) of the k responding engines. None of the options was measured on real servers; the unit test and the simulator decide between them.

| Option | Result |
|---|---|
| Two responding engines (the first version) | Both can be in one zone, and the other two can lag without limit. The loss of that zone then waits for their backlog |
| The design's rule | Two engines of a returning zone stop the writers for their whole backlog. So does a zone whose storage hangs while its processes answer |
| Count an engine only once it has caught up | Under overload, each engine that misses 400 ms drops out for good, until the primary runs alone |
| The design's rule over *active* engines, each with an exempt backlog | Chosen. An engine is active while its log is current and it advances. The backlog with which it became active is exempt and can only shrink, so the writers slow down if it loses ground, but never wait for the past |

The remaining gap: engines that repeatedly make no progress at all for 400 ms collect exemptions. The status then says that they apply a backlog.

A returning voter has a current log long before a current engine, and could win the next election. Only the disk timeout of 5 s ended its epoch. It now campaigns last and hands over, in groups of any size.

### Groups of four

A replacement that votes early is in the state of a voter that is being seeded, which release 0.3.0 already had. The guess was that the old rules therefore suffice.
`weakened/four_voters_ignore_hard_limit` refutes it with three entries and no fault: each purge at the size limit makes the replica outside the last majority discard its engine, until one is left.
In the server, only the throttle's 500 ms stood against that. The purge limits now apply whenever a voter has no engine (`safe/four_voters`, 324,893 states).

| Option | Result |
|---|---|
| The limits in every group of four, always | Rejected. A replica without a primary could release no space, and `log_retention_seconds` would wait for absent members |
| Only while a voter has no engine | Chosen. A restarted replica has no limit until its first request; the model does not cover that delay |

Only one voter of four may be rebuilding, because the throttle exempts only one.

### What the simulator's scenarios found

Random faults rarely make a log-only voter the only electable one, so `zone_simulation.cc` builds those states. Each rule of the design with a counterexample in the model has a planted bug,
and all 18 new ones are detected within 1,200 seeds.

- **A bug.** A log-only primary whose log started after both remaining engines told them to seed. A non-voter was a donor, so both discarded their engines, although the next primary's log continued them.
  Commits would have waited for hours. The model has the rule ("only a primary with an engine orders a new log"), but the server lacked it. Such a primary now defers seeds while it can hand over.
- **Two planted bugs survived 1,500 seeds:** a handover that waits for a commit, and one only to an engine. The disk timeout ends the epoch instead, and it is two election timeouts in the simulator, but five by default.
  The scenario now limits the time for which a node that cannot serve is the primary.
- The first purge rule limited the index that triggers an engine sync by the other engines' synced indexes, so only the periodic sync advanced any of them.

### The paused zone

The second failover of a run took 1.04 s, the first 0.5 s. The resumed primary counted as a false suspicion, and each resumed replica counted its own pause as noise, so all waited a whole election timeout for up to two hours.
A silence beyond that timeout now teaches nothing, because no permitted wait would have covered it. A limit of 0.8 timeouts was rejected: stalls of 850 ms on a noisy host must cause no election.
A host with stalls between 0.3 and 1 s therefore still needs slightly more than 1 s.

## Measurements

[docs/zones.md](../../docs/zones.md#measurements) has the failovers, from `tools/benchmark/run.py zone_loss`. A closed loop reached 71,706 commits/s in its namespaces, so the offered rate was the full 40,000.

Four against six voters, alternating, with all nodes and the client on the same cores. Commits are closed loops of 4 s from 3,000 connections, and reads 2 or 3 s of `pgbench -M prepared`.

| Machine | Rate | Four voters | Six voters | Ratio of the medians |
|---|---|---|---|--:|
| 32 cores, about 12% steal | Commits/s | 81,655; 73,273; 91,333 | 74,033; 86,121; 22,223 | 0.91 |
| | Reads/s, 16 connections | 55,896; 79,174; 81,769 | 28,068; 52,323; 45,025 | 0.57 |
| | Reads/s, 256 connections | 345,416; 423,917; 411,198 | 113,672; 279,504; 157,839 | 0.38 |
| 18 cores, data in memory, 1% steal | Commits/s | 70,336; 72,161; 53,694 | 64,162; 58,407; 55,976 | 0.83 |
| | Reads/s, 16 connections | 100,010; 103,107; 47,730 | 81,127; 91,848; 80,998 | 0.81 |
| | Reads/s, 256 connections | 311,862; 337,514; 312,941 | 307,160; 297,153; 319,459 | 0.98 |

The target of 0.9 is not shown. The run with 22,223 is unexplained: steal is a candidate, and so is the stricter throttle. A probe waits for the slowest of three fixed witnesses, which would explain why steal hurts six voters more.
Separate machines would tell how much of the rest is the log-only nodes' share of the cores and the disk.

**A replacement.** Zone b was erased at 28,000 transfers/s on 18 cores, and zone a killed 10 s later, during a seed that was limited to 2 MB/s. Both new nodes voted after 1.2 to 1.3 s in six runs.
The time without a commit was 794, 825 and 908 ms. The guess was that the seeding voter had the newest log and yielded for a whole timeout. It now yields as briefly as a log-only voter, but the times
stayed at 617, 820 and 833 ms, so the cause of the difference from a plain kill is not established. At 8,000/s it was 230 ms. One run at 40,000/s, with 3,000,000 accounts and 12 MB/s, had not regained its full tolerance when its limit of 130 s ended it.
The limited seed is the probable cause; no status was recorded.

**60 groups** are 360 nodes on 32 cores, and 20 primaries fail at once. Every ledger check passed.

| Offered to each group | Total commits/s | Longest time without a commit in any group, ms | Slowest transfer, ms |
|---|--:|---|---|
| 20/s, data in memory, a busy machine | 1,175 | Killed 654, 871; paused 856, 727; isolated 692 | 645 to 912 |
| 200/s, on one disk, saturated | 3,260 to 3,730 of 12,000 | Killed 1,036, 1,046; paused 1,099; isolated 1,177 | About 20,000, from the backlog |

Time limits ended both series before three runs of each fault. Simultaneous elections on separate machines and disks remain unmeasured.

### A second series, on a machine that ran nothing else

`voter_count` and `zone_loss` at commit 016a7b74, on 32 cores. [docs/zones.md](../../docs/zones.md#measurements) has the tables.

| Load, with TLS | Four voters | Six voters | Cores of the primary, four and six | Steal, % |
|---|---|---|---|---|
| `mix`, commits/s | 68,087; 79,878; 79,358 | 73,287; 74,286; 74,471 | 14.8 to 15.9; 14.7 to 15.1 | 3 to 12 |
| Reads/s, 16 connections | 44,808; 43,898; 53,638 | 39,273; 39,927; 43,168 | 10.2 to 11.6; 8.9 to 9.1 | 9 to 15 |
| Reads/s, 256 connections | 240,207; 308,879; 322,019 | 202,967; 227,297; 280,944 | 11.4 to 13.3; 10.8 to 12.1 | 2 to 10 |

- **Commits** reach 0.94. The primary needs 198 to 204 µs of CPU time per commit with six voters, and 193 to 217 with four. Its extra work is one send and one response per entry and voter, and an entry holds many commits.
  In a profile of six voters on an overloaded machine, with few commits per entry, all Raft inputs together had 7% of the primary's samples. No waste was found there, so nothing was changed for speed.
- **The run with 22,223** did not recur, and no run had an election or a throttled sample. The stricter throttle was a wrong guess: with four active engines both rules wait for the third most recent one,
  and with three this one waits for the second. Steal, or a handover that it causes, remains the candidate. The benchmark now prints both.
- **Reads** miss 0.9. The primary is not the limit: it uses fewer cores with six voters. Every replica that is a witness polls on two threads, so the replicas take 8.8 cores of the shared machine instead of 5.3,
  and a read waits for the slowest of three. Not tried: only three of the five replicas as witnesses. It would save 3.5 cores, but a responder thread answers only about 55,000 probes a second.
  A log-only voter therefore exceeds its target of one core under such reads.
- **A replacement** at 40,000/s, with 1,000,000 accounts and a seed of 4 MB/s: the second zone's loss cost 145, 181 and 210 ms, as a plain kill does, and the full tolerance returned after 28 s.
  The earlier 617 to 908 ms came from 18 busy cores.
- **60 groups** at 40/s each, of a maximum of about 60: two of nine runs exceed 1 s, with 1,099 and 1,101 ms. At 200/s, five runs took 851, 855 and 1,065 ms (killed), 937 (paused) and 948 (isolated).
  A kill is no faster than a pause here, although it skips 400 ms of silence. The probable cause is the one disk, on which an election and its first commit need about ten syncs in sequence; they were not timed.

## A replica that falls behind by messages

About one simulator seed in 8,000 missed a liveness limit. In seed 30308, a replacement lagged by 113 entries and was not promoted. In seed 30745, a voter was three epochs behind after 600 ms,
so one hung machine stopped all commits. Each had drawn slow threads, 1.25 ms per task, under almost the highest client rate.

The first guess was that the scenarios were too strict, because such a process is a second faulty machine. But its cost is per message, and the primary chose the number of messages: one for each entry and one commit notice after it,
limited only by 4 MiB. Whenever that rate exceeded the replica's, its queue grew without limit, and votes and the next primary's requests waited behind it.

| Change | `ReplicaWithHighCostPerMessageKeepsUp` without it |
|---|---|
| At most 32 messages with entries in flight; the next one carries all that have accumulated | Fails with entries 1 and 6 ms apart |
| No commit notice to a replica that still waits for committed entries | Fails at 6 ms, where each commit has a notice |

The sequencer permits 8 uncommitted entries, so the limit never delays a replica that keeps up with the commits. A distant non-voter can get an entry up to one round trip later. That was not measured.

Both seeds pass now, which proves little, because any change gives a seed another run. A temporary variant with client intervals of 2 to 2.5 ms and 30% slow processes failed 2 of 600 seeds without the changes,
both as 30308 did, and none with them. The failure of 30745 occurred in neither, so its cause rests on its trace. No scenario or limit was changed.

## Who waits in an election

A voter that is not fit yields for one election timeout. Two cases shorten that, and `raft_election_test.cc` fails without each:

| Voter | Yields for | Reason |
|---|---|---|
| It has no engine, and has refused an older log | One heartbeat interval | Nobody else may be electable. Without any wait, it beat a voter with an engine and the same log in 10 of 20 seeds |
| Its engine was overloaded in the last 25 s | One to three heartbeat intervals | Found by reading: the same load overloads every replica, so all yielded to nobody, for 1 s |

Rejected: the short wait for every voter that has refused an older log. A primary that has just resigned with a stalled pipeline usually has the newest log, and could win again wherever a vote takes over 100 ms.
So a voter with a backlog or little disk space that has the only newest log still delayed an election by one timeout, [until the former primary was exempted](../bugs/bug-only-newest-log-delays-election.md).

## Checks at commit 016a7b74

The machine gave these jobs about two cores, so the long tests ran only in part.

| Check | Result |
|---|---|
| The simulator, from seeds 0, 20,000 and 40,000 | 2,666 seeds passed, and none failed |
| The 13 planted bugs for the design's rules with a counterexample, from `early_promotion_removes_live_engine` to `tolerance_ignores_log_start` except `replacement_votes_only_after_seed`, `replaced_voter_leaves_during_seed` and `throttle_waits_for_hung_engines` | Each detected within 200 seeds. The other planted bugs were not run |
| The models `log_only_voters`, `membership_change`, `fast_failover` and `fleet_sync_point` | Every variant has its expected verdict |
| The models `read_confirmation`, `restarted_voters`, `log_repair` and `fleet_restore_point` | Stopped before their end, without an unexpected verdict. `node_copies` was not run |

## Open

- The 100,000 seeds of `simulator_long`. The seeds above are too few to exclude a failure of one in 8,000.
- Point reads with six voters, and 60 simultaneous elections, on separate machines. One machine cannot separate the protocol's cost from that of the shared cores and disk.
