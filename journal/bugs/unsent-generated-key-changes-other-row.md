# An unsent generated key column selects another row

**Found by** an independent model tester (logical replication).

**Symptom.** A DELETE of a row that the subscriber lacked deleted the only other row with the rest of its key.

**Cause.** PostgreSQL before 18 does not send the generated column, and the subscriber refuses only several matches.

**Open.** `REPLICA IDENTITY FULL` on the source avoids it.

**Test.** `tests/bugs/subscriptions/unsent_generated_key_changes_other_row.py`.
