# A generated key column made a subscription delete another row

## Found by

An independent model tester (subscriptions).

## Symptom

With the primary key (tenant, a generated column), a delete on the source removed the first local row of that tenant, without an error.

## Cause

A Relation message omits generated columns, so only `tenant` was marked as the key. The applier took the first match.

## Fix

A group sends such a change with the whole old row, as under `FULL`; a refusal with 42P10, as in PostgreSQL 18, would have broken working statements.
PostgreSQL 15 sends too little to identify the row. So without a local unique key, the applier reads every match, and stops with 21000 if two differ in a sent column.
The source's catalog was not used, because it does not have the state of the stream's position. The check assumes that the subscriber has the changed row: if it lacks that row and has exactly one other match, it changes that one.

## Cost

Not measured. A lookup by a unique key of one table, or under `FULL`, is unchanged. Any other one reads all candidates, not only those up to the first match.

## Tests

`generated_key_column_deletes_other_row.py`, `test_identity_without_its_generated_column_must_select_one_row`.
