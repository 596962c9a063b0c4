# A restarted voter with a backlog keeps the role

- **Found by:** an independent model tester (zones).
- **Symptom:** After a restart of all nodes, it won the election and served nothing until the disk timeout, beside three current engines.
- **Cause:** Only a replica that had observed a primary's commits could detect a backlog.
- **Fix:** A primary is also unfit if it has not applied the entries of earlier epochs within three times `max_apply_lag_ms` of its first commit.
- **Cost:** That detection still takes 1.5 s.
- **Test:** `replication/restarted_voter_with_backlog_keeps_role`.
