# The commit of a large transaction stopped all other commits

- **Found by:** two independent model testers (resources; storage).
- **Symptom:** `COMMIT PREPARED` of 500 MB stopped all commits for 3.5 s at 125 MiB/s, and one of 20 MB for a second beside memtables of 400 MB. With damaged staged files on every node, the primary stepped down.
- **Cause:** Only the primary verified its files and emptied its memtable before the commit record. Each replica did both while it applied that record, and the majority's lag throttled the writers. Damaged files were built again by the applier.
- **Fix:** [The primary has the replicas do both first](../decisions/large-commit-readiness.md), and each node replaces damaged files then.
- **Cost:** A large commit waits for a majority's verification and flush instead of only the primary's, and for at least one round trip. A replica adds up to five files to level 0. Until `upgrade finalize`, the stall remains.
- **Tests:** `large_prepare_decision_stalls_commits`, `large_commit_prepared_stalls_on_replica_flush` and `large_decision_after_fault_stalls_commits` in `tests/bugs/resources`; `LargeWriteTest.ReplicasFlushBeforeALargeCommitIsAdmitted`.

Open, and expected to fail: `resources/unfinalized_large_decision_stalls_commits` stalled for 3.8 s before `upgrade finalize`.
