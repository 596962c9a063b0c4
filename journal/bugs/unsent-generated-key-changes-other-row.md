# An unsent generated key column selects another row

**Found by** an independent model tester (logical replication).

**Symptom.** A DELETE of a row that the subscriber lacked deleted the only other row with the rest of its key.

**Cause.** PostgreSQL before 18 does not send the generated column, and the subscriber refuses only several matches.

**Fix.** At the first update or delete after each Relation message of PostgreSQL 15 to 17, the applier asks the source whether the marked columns are a whole key.
If not, it applies only an update that keeps the key, to a row with equal inputs of the generated columns. Anything else stops with 55000.

**Why a delete cannot be applied.** Take a subscriber with the row (1, Ann). A source with only that row deletes it. Another source also has (1, Bob), and deletes that.
Both send the old row (1, NULL). PostgreSQL 18 refuses such a delete itself.

**Rejected.** A test of the local table alone: it need not have the generated column. A refusal of every table with a generated column and no matching key on the source:
it would stop a lagging subscription after an ordinary extension of the key.

**Cost.** One catalog query for each such message. Deletes that happened to find the right row now stop the subscription.
The catalog is the current one, so a change whose key the source has dropped before the subscriber applies it is not detected.

**Test.** `tests/bugs/subscriptions/unsent_generated_key_changes_other_row.py`, `test_key_with_generated_column_changes_no_other_row`.
Still open, and expected to fail: `subscriptions/dropped_generated_key_changes_other_row`.
