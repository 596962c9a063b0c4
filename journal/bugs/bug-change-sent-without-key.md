# An update or delete was sent without its key

**Found by** independent model testers (leads, transactions).

**Symptom.** After `SET (publish = ...)` beside an open update, or `DROP INDEX CONCURRENTLY` of the identity beside a prepared delete, the message had only NULLs and disabled the subscriber.

**Cause.** The writer checked the identity under its catalog, and the sender used that of the commit.

**Fix.** The list always has the whole old row, so the sender sends it, under a Relation message with `FULL`. That also repairs changes that are already logged. Omitting the update, as PostgreSQL does, would lose it for a slot that was created while the writer was open.

**Tests.** `publishing/publication_change_sends_update_without_key`, `publishing/prepared_delete_is_published_without_key`, `test_concurrent_publications.py`.
