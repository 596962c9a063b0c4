# A stream omitted a writer that was open at the creation of its publication

**Found by** an independent model tester (publisher).

**Symptom.** With a slot older than its publication, a transaction that wrote before `CREATE PUBLICATION` and committed after it was omitted or sent in part.

**Cause.** The write had no change list, and the sender tested only the catalog of the commit.

**Fix.** See [the barrier](../decisions/publication-barrier.md). Beside an incomplete prepare, the publication's commit gets a flag, and such a stream fails with 42704.

**Tests.** `publishing/open_writer_before_publication_is_lost`, `test_prepare_before_publication_stops_stream`, `test_concurrent_publications.py`.
