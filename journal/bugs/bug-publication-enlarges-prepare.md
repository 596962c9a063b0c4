# A publication made an index build wait for a small prepare

**Found by** an independent model tester (transactions).

**Symptom.** `CREATE INDEX CONCURRENTLY` waited for a prepare of 0.8 MB.

**Cause.** The segments counted toward the 2 MiB above which a prepare is staged in chunks and cannot be amended.

**Fix.** Up to 8 MiB of a prepare's segments do not count. Amending a large write whose chunks have only segments was not built: its commit would have to apply users' rows from both places.

**Cost.** Such a prepare record has up to 10 MiB, which count against the memory quota of prepares.

**Tests.** `publishing/publication_makes_index_build_wait_for_small_prepare`.
