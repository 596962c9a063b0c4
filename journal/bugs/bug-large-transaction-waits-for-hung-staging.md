# A large transaction waits without a limit for two hung engines

- **Found by:** an independent model tester (leads).
- **Symptom:** Beside log-only voters, the engine files of one zone hung. Small commits continued, but a large transaction kept its locks and never ended.
- **Cause:** An engine that applies to its memtable counts as active, so the commit waited for its staged files.
- **Fix:** Beside log-only voters, that wait ends after the primary's own staging time plus `disk_timeout_ms`. The chunks are in the log, so durability does not depend on the files. Comparing the staged indexes instead does not work: each node's value ends at its own batch boundary.
- **Cost:** A slower replica builds its files when it applies the commit, and lags meanwhile.
- **Test:** `replication/large_transaction_waits_for_hung_staging`.
