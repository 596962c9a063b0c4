# A catch-up from a log-only voter ends all sessions

- **Found by:** the design of that catch-up. It was a known issue without a reproduction.
- **Symptom:** Four healthy voters paused their commits and ended all sessions every three election timeouts, for up to 60, while a fifth one caught up.
  An independent model tester (core) showed that it needs no seed: log-only voters that keep more log than the full ones suffice.
- **Cause:** Only a primary could send entries, so the role passed to the log-only voter that had them.
- **Fix:** From group format 5, the primary names a [log donor](../decisions/copies-in-two-zones.md#a-log-donor), and keeps its role. The handover to a log-only voter is deleted.
- **What failed:** The first version made no progress on real processes, although 1,000 simulator seeds passed. The donor first resends the entry at the hint. If that ends a segment, the response has no other entry, and passed for a duplicate.
  A repair without a primary had the same delay, of half an election timeout.
- **Cost:** If a commit needs the lagging voter, it still waits for that catch-up, as for any other, but at most 60 election timeouts.
- **Test:** `replication/catch_up_from_log_only_voter_ends_sessions`, `replication/returning_voter_pauses_commits_without_seeded_primary`, the model `log_only_voters`, and the planted bugs `lagging_voter_ignores_log_donor` and `unreachable_log_donor_stays`.
- **Changed tests:** `intermittent_voter_avoids_catch_up_timeout` and `log_only_catch_up_pauses_commits_beyond_total_timeout` required a handover as their precondition. They now forbid every handover, not only those after 90 s.
  An independent model tester (elections) judged both weaker: they asserted nothing about pauses, and no longer reached the total timeout. They now forbid a pause too, and `intermittent_fetch_reaches_total_timeout` has that limit.
  It commits after 62 s, and fails with a factor of 600. At 8 instead of 16 Mbit/s it passed even then, and so tested nothing.
  Simulator seeds 928 and 1932 failed because a stalled thread outlasted its scenario. One delayed the next scenario's check of a full disk by 850 ms. The other kept the only electable voter from reading its log, beside two failed ones. A scenario now starts after every such stall.

Open, and expected to fail: `replication/catch_up_of_required_voter_pauses_commits` pauses commits for 23 s with 30 MB on a link of 16 Mbit/s.
