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

**A key that has changed since.** The catalog is the current one, and the first fix accepted a change for which it showed no key at all. Now a key proves that the marked columns are whole
only if its `pg_index` row is older than the slot's `catalog_xmin`. Without such a key, the change stops with 55000 if the source has dropped the table, or has an unsent column that is generated
or has since been changed, as by `DROP COLUMN` or `DROP EXPRESSION`. A local unique key among the marked columns lifts that refusal: it defines the row, and PostgreSQL's subscriber requires one.
So an extension of the key stops only a subscriber that has a generated column on the source and has lost its own old key, and `CREATE UNIQUE INDEX` resumes it.
Storing the key at the copy was rejected: the source can add and drop another one while the subscriber is disconnected.

**What cannot be decided.** The stream has no command ids, and transaction ids are not in the order of the statements. Run 1: one transaction deletes (1, Bob) under the key (tenant, name_key), and then replaces that key
by (tenant). Run 2: the source has only (1, Ann), and one transaction replaces the key and then deletes that row. Both send the old row (1, NULL), and leave a key with that transaction's id.
A source that drops both the key and the generation expression likewise looks like one that has added a column without a default.
The first fixes applied the change in both pairs of runs, and so deleted another row in one of each. Now all four stop, and `CREATE UNIQUE INDEX` resumes the harmless ones. That rule replaced two tests of the columns of wider keys.
An update under a recent key with a generated column stops too, because an earlier key can have had other inputs.
Three cases of `test_key_with_generated_column_changes_no_other_row` expected run 2 to continue. They now expect the stop and the remedy, and also run with an older key, where they continue.

**Test.** `tests/bugs/subscriptions/unsent_generated_key_changes_other_row.py`, `test_key_with_generated_column_changes_no_other_row`.
`subscriptions/dropped_generated_key_changes_other_row`, `test_former_key_with_generated_column_changes_no_other_row` and `test_change_before_an_extension_of_the_key_is_applied` cover the changed key.
`subscriptions/key_replaced_in_same_transaction_changes_other_row` is run 1.
An independent model tester (clients) broke one of the replaced tests by renaming a column; `subscriptions/renamed_key_column_changes_other_row` passes with the rule.

Open, and expected to fail: `subscriptions/extended_key_beside_generated_column_stops_subscription` shows the needless stop after an extension of the key.
