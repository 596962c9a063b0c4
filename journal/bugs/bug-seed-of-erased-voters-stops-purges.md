# The seeds of erased voters stop every purge

- **Found by:** an independent model tester (zones).
- **Symptom:** While the erased full voters of zones `b` and `c` were seeded under load, no node purged its log, and commits failed with 53100. No release has the bug.
- **Cause:** The [retention of a former engine](bug-seed-deletes-last-other-engine.md) counted every full voter without an engine as an engine with index zero, even one that retained nothing.
- **Fix:** A voter reports `lacks_retained_engine`, and the primary then ignores it. The absence of the field is the safe case.
- **Cost:** The field needs group format 5, so the symptom remains until `upgrade finalize`. A retained engine counts even if no log continues it.
- **Test:** `replication/seed_of_erased_voters_stops_purges`, the model `log_only_voters`, and the planted bug `retained_engine_is_not_reported`.
  Still open, and expected to fail: `replication/seed_of_erased_voters_stops_purges_before_finalization`.
