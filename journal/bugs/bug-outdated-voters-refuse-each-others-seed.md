# Two outdated voters refuse each other's seed

- **Found by:** an independent model tester (zones).
- **Symptom:** Zone `a` returned behind the purge point with little space while the full voter of zone `c` was down. Five of six voters ran, and nothing committed. No release has the bug.
- **Cause:** A voter with little space keeps an engine that another log continues. It compared only the start of that log, so it took the equally outdated log of its neighbor for one.
- **Fix:** The answer to `permit_engine_discard` has the last index. The engine stays only if the reported logs and the node's own reach the log of a current engine without a gap, or if no such engine responds.
- **Cost:** The last index needs group format 5. Until `upgrade finalize`, a log counts as unlimited, and the symptom remains until the operator frees space.
- **Test:** `replication/outdated_voters_refuse_each_others_seed`.

Open, and expected to fail: `replication/unfinalized_outdated_voters_refuse_each_others_seed` runs the reproduction before `upgrade finalize`. It failed in one of two runs, so it has the flag `race`.
