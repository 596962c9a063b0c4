# `member remove` forgot a seed after a failover

- **Found by:** an independent model tester (replication).
- **Symptom:** With the seeding voter down and a new primary, the command removed a healthy full voter.
- **Cause:** A new primary has no `is_rebuilding` from a silent voter, and counted it as a copy.
- **Fix:** A full voter that has never responded to this primary is no known copy. The cost: after a primary has failed, the removal of another, responding full voter needs `--accept-reduced-tolerance` until the failed one returns or is removed.
- **Test:** `tests/bugs/replication/member_remove_forgets_seed_after_failover.py`.
