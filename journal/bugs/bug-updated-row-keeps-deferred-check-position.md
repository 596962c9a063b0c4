# The deferred key check of an updated row precedes an earlier trigger

**Found by** an independent model tester (locks).

**Symptom.** A row gets a duplicate of a deferred key, a deferred trigger that removes the duplicate is queued, and another indexed column of the row is updated. `COMMIT` fails with 23505, as in release 0.4.0. PostgreSQL commits.

**Cause.** `TableWriter::Update` keeps an unchanged index entry, so its check stays before the trigger. PostgreSQL queues the check again, unless the update is heap-only.

**Fix.** None was attempted; the bug is open. PostgreSQL's result depends on whether the update is heap-only, which has no equivalent here. No duplicate is stored.

**Test.** `transactions/event_of_updated_row_precedes_deferred_repair` (open).
