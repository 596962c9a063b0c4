# A log-only voter hands over to an unelectable voter without end

- **Found by:** an independent model tester (record of requests).
- **Symptom:** The primary reached only one log-only voter. That voter won each election and returned the role at once, so a connected majority never committed.
- **Cause:** It chose the first full voter that held its log, which was always the nearest, before the others had received an entry.
- **Fix:** It remembers its successors until it follows a primary, and excludes them for the first half election timeout of its next epoch. Waiting for a commit before each handover was rejected: that slows every such failover, and a commit can need a primary with an engine. No safety rule changes, so the models, which have no time, are unchanged.
- **Cost:** If the only possible successor has lost one election, the next handover waits half a timeout.
- **Test:** `replication/log_only_voter_hands_over_to_unelectable_voter`, and the planted bug `handover_repeats_unelected_successor`.
