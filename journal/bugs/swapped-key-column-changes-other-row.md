# A delete removes another row after the source has swapped the names of two columns

**Found by** an independent model tester (migration).

**Symptom.** The source's key had a generated column. After a pending delete, its other column exchanged names with one that had an old unique key. The subscriber deleted another row.

**Cause.** `FetchUnsentKey` accepted an old index by the current names of its columns.

**Fix.** A key precedes the change only if the `pg_attribute` rows of its columns and of their inputs are old too. A second tester then stopped a subscription with `SET DEFAULT` on a key's column. A column can take a sent name only if another column's row changes too, so a single recent row is now accepted, except that of an input.

**Cost.** Any recent change of such an input, or of a key's column and any other column, has the effect of [a recent key](unsent-generated-key-changes-other-row.md).

**Test.** `subscriptions/swapped_key_column_changes_other_row` and `key_column_default_stops_subscription`.
