# A return to 0.4.0 during a seed keeps the retained copy

- **Found by:** an independent model tester (zones).
- **Symptom:** `retained/`, a whole engine and log, stays until the next start of a later release. The data is right.
- **Cause:** Release 0.4.0 ignores that directory.
- **Fix:** None; `docs/upgrading.md` tells the operator to delete it. Retaining only from group format 5, or in a directory that 0.4.0 deletes, would risk [the last other engine](bug-seed-deletes-last-other-engine.md) to save disk space.
- **Test:** `replication/return_to_0_4_0_keeps_retained_copy`, which is open.
