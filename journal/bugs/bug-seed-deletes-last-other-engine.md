# A seed deletes the last other engine

- **Found by:** a model developer, by reading the limits of the log-only catch-up.
- **Symptom:** Beside log-only voters, the primary was lost while it seeded the only other full voter. Every commit was in the surviving logs, but no engine was left.
- **Cause:** `PrepareForSeed` deleted the engine and the log before the download. The handover that avoids such a seed has timeouts and needs group format 5. For one election timeout, it also counts the engine of a voter that has stopped.
- **Fix:** The node moves both to `retained/` until the seed is installed, and `force-new-group --append-log` restores them ([decision](../decisions/copies-in-two-zones.md#a-seed-that-starts-anyway)).
- **Cost:** Beside log-only voters, a seed keeps the space of the former engine while that is free, and no log expires during a seed. If the last other engine leaves no space for its seed, the seed waits; with less than `minimum_free_space_mb`, so do the commits that need this voter. The restoration needs the operator.
- **Test:** `replication/primary_loss_during_seed_leaves_no_engine` and its three variants, the model `log_only_voters`, and the planted bugs `seed_discards_outdated_engine` and `purge_ignores_retained_engine`.
