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

The server has no log-only voters. `tests/models/log_only_voters.cc` checks their design. Its extension to reads, repair, the archive and large transactions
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


## Zones as labels

Commit 9e838834 has zones of full voters, in the membership, the commands, `status`, the metrics and the fleet's topology, with its choices in this file.
None of its tests has run, so the next commit withdraws it.

## Log-only voters in the server

The commit "Add log-only voters, which store the log and have no engine" has them, with `cluster start --zones 3`, `init --log-only`, the topology key
`log_only_machines`, the purge, election, handover and throttle rules, and a replacement that votes during its seed. The next commit withdraws it:

- Of 375 simulator seeds with two or three log-only voters, seed 1416 fails: a seventh node that is no member never rejoins. The cause is not established.
- No bug is planted for its rules, and it has no manual. `init --log-only`, the topology key, backups and the conversion of four voters have not run.

Its three tests on real servers pass: the primary's zone is killed or paused under 1,000 requests/s, and a second zone fails while the first is seeded.

| Question | Chosen | Reason |
|---|---|---|
| Which groups get the new rules | Only those with a log-only voter | A group of four keeps its purge limit, and so has no early vote |
| The apply throttle | Two responding engines | With all but one, two engines of a returning zone would stop the writers. Not measured |
| The archive | Only full nodes write it | Its registry is in the engine |
| A log behind the purge point | It restarts at the durable point of a sender with an engine | That point is committed, and has a membership |
| A replaced voter that is down | It leaves at the promotion | Keeping it as a non-voter until the seed ends is not built |
