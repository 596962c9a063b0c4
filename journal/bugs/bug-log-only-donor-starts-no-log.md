# A log-only donor cannot repair a log-only voter

- **Found by:** an independent model tester (zones).
- **Symptom:** A damaged log-only voter behind the purge point waited without end, and four of six voters elected no primary.
- **Cause:** It asked only its donor for the start of a new log, and only a node with an engine answers.
- **Fix:** Without a primary, it asks the donor and the full members in turn. A log-only donor still does not answer: the entries that a new log replaces must be in an engine.
- **Cost:** None.
- **Test:** `replication/log_only_donor_cannot_repair_log_only_voter`.
