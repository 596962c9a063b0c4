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
