# A column list without the root's key made a subscription delete another row

## Found by

An independent model tester (subscriptions).

## Symptom

A group published through the root with a column list that lacked a key column. The partitions had their own identities. A delete removed a row of another partition.

## Cause

The publisher checked the list against the partition's identity, but marked the listed part of the root's identity as the key.

## Fix

`PublishedRelation::HasIdentity` requires both keys in the sent columns. Otherwise the change has the whole old row. The applier also [refuses an ambiguous identity](bug-applier-trusts-key-without-generated-column.md).

## Cost

Such updates and deletes are larger.

## Tests

`column_list_without_root_key_deletes_other_row.py`.
