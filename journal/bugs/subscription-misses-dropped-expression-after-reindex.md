# A subscriber changes another row after `DROP EXPRESSION` and `REINDEX`

**Found by** an independent model tester (subscriptions).

**Symptom.** PostgreSQL 15 deleted a row that the subscriber lacked, dropped the expression of a key column, and rebuilt the key. The subscriber deleted another row.

**Cause.** `FetchUnsentKey` counted a changed column only if its catalog row was newer than that of the index.

**Fix.** If no key lies within the marked columns, any recently changed unmarked column of a key that includes them makes the key unverified. A column that was added with a constant default does not count:
it has never been generated, and counting it failed `test_change_before_an_extension_of_the_key_is_applied`.

**Cost.** A subscriber without a unique key also stops with 55000 if the source extends its key by another recently changed column while a change is pending.

**Test.** `subscriptions/dropped_expression_before_reindex_changes_other_row`.
