# A voter that restarts with little space never purges

- **Found by:** an independent model tester (zones).
- **Symptom:** Beside log-only voters, its backlog filled the volume, and each recovery then failed with ENOSPC.
- **Cause:** A purge needs the engine indexes of a primary, which arrive together with the backlog.
- **Fix:** A replica with little space ignores requests with entries until one purge has used those indexes.
- **What failed:** Passing the indexes to the next pipeline. On a volume without a free block, the log cannot be opened, so no pipeline starts.
- **Cost:** Such a replica starts to catch up at most one maintenance interval later.
- **Test:** `replication/restart_on_low_space_prevents_purge` and `restart_of_full_voter_on_low_space_prevents_purge`.
