# `status` ignores a partition between replicas

- **Found by:** an independent model tester (core).
- **Symptom:** One replica of three reached only the primary. `status` promised the failure of any machine, but after that of the primary nobody was elected.
- **Cause:** The tolerance used only the primary's connections. Replicas first send to each other in an election.
- **Fix:** From group format 5, each voting replica pings the others once per election timeout, and reports those that miss two pings. If the primary fails, the tolerance repeatedly drops each survivor that reaches too few others to win.
  It does not suffice that some survivor reaches a quorum: a dropped one can have the newest log, and then votes for nobody. The newest log among the remaining voters always wins.
- **Cost:** 20 pings per second in a group of six. A link counts as broken after two to three election timeouts, and not in the first three after either voter has returned. Small pings do not reveal a link that loses only large packets.
- **Test:** `replication/status_ignores_partition_between_replicas`, `FailureToleranceTest.CountsLinksThatOnlyAnElectionNeeds`, and the planted bug `tolerance_ignores_links_between_replicas`.
- **Changed tests:** The pings changed the schedule of two unit tests, which had assumed that `StartGroup` returns with confirmed voters. It now waits for that.

Open, and expected to fail: `replication/unfinalized_status_ignores_partition_between_replicas` runs the reproduction before `upgrade finalize`.
