# A voter with a backlog and the only newest log delays an election

- **Found by:** reading the election rules ([decision](../decisions/zones.md#who-waits-in-an-election)).
- **Symptom:** The election took a whole election timeout longer, although no other voter could win it.
- **Cause:** A voter with a backlog or little disk space yielded for that long. Only one without an engine stopped yielding after it had refused an older log.
- **Fix:** Each voter that is not fit campaigns one heartbeat interval after it has refused a pre-vote for an older log. The earlier objection was a primary that has resigned for a stall, so the creator of the last entry is exempt.
  A real vote request for an older log restores the yield, because that candidate has a quorum of pre-votes without this voter. Only a timer changes, which no model has.
- **Cost:** If another voter could have won, but needs over a heartbeat interval for its pre-votes, this one can win and hands over.
- **Test:** `MarginalVoterElectionTest`.
