# `start` never ends beside overlapping writers

**Found by** an independent model tester (migration).

**Symptom.** With 16 writers whose transactions took up to 0.5 s, `start` had not ended after 30 s, and its slot retained WAL. The adoption of a migration of 0.4.0 had the same loop.

**Cause.** Each lock request for the restore trigger lasted 100 ms, and was repeated without a limit.

**Fix.** The trigger [is removed](migration-restored-side-accepts-writes.md).

**Test.** `migration/start_starves_behind_writers`, and `migration/adoption_waits_for_open_writer`, which was written after the fix and shows that the adoption ends.
