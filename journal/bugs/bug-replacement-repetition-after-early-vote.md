# `member replace` cannot be repeated after an early vote

- **Found by:** an independent model tester (zones).
- **Symptom:** The new node failed during its seed, and the runbook's repetition on another machine was refused.
- **Cause:** The first new node already had the vote of the named one.
- **Fix:** The request follows `successor_id`, and replaces that node.
- **Cost:** None.
- **Test:** `replication/replace_repetition_fails_after_early_vote`.
