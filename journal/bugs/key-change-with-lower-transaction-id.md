# A key change with a lower transaction id let a subscriber delete another row

**Found** by an independent model tester (catalog). A transaction on PostgreSQL 15 got its id, another one deleted a row that the subscriber lacked,
and the first then dropped the key's generated column. The subscriber deleted another row. Replacing the key or dropping the expression had the same cause.

**Cause.** `FetchUnsentKey` took a lower transaction id for an earlier commit.

**Fix.** A catalog row precedes the change only if it is older than the slot's `catalog_xmin`. Counting every dropped column instead would miss a replaced key, and would hold a column against its table forever.
A key of the change's own transaction was accepted at first, and [no longer is](unsent-generated-key-changes-other-row.md).

**Cost.** `catalog_xmin` lags by 15 s or more, and behind the source's oldest open transaction. A change soon after a new key therefore stops with 55000 if the source's table has a generated or
recently dropped column, and the local table has no unique key among the sent columns. PostgreSQL's subscriber always needs that key. `CREATE UNIQUE INDEX` resumes the subscription.

**Test.** `subscriptions/key_dropped_by_older_transaction_changes_other_row` and `test_key_change_with_a_lower_transaction_id_changes_no_other_row`.
