# Futile pre-votes starve the only electable voter

- **Found by:** an independent model tester (record of requests).
- **Symptom:** Behind a one-way partition, a connected majority held no election for up to 8 s.
- **Cause:** Each granted pre-vote postponed the voter's own campaign or made it withdraw, and a failing pre-candidate repeats its request without end.
- **Fix:** A voter yields only for two heartbeat intervals after the first granted pre-vote. A real vote or a primary starts that period again. No safety rule changes, so the models are unchanged.
- **Cost:** After a long time without a quorum, two simultaneous pre-candidates can split one vote.
- **Test:** `replication/pre_votes_starve_only_electable_voter`, and the planted bug `pre_votes_postpone_campaign_without_limit`.
