# Two tables had one name in the change stream

## Found by

An independent model tester (backup).

## Symptom

`backup/stream_table_names_collide`: a role without privileges on `wallet.accounts` changed a consumer's copy of it through `public."wallet.accounts"`.

## Cause

`Table::FormatStreamName` never quoted a name in `public`.

## Fix

It quotes one that has a period or a double quote, or equals `pg_catalog` or `keyspace_<number>`. Only a qualified name has a period outside quotes.

## Failed attempts

None.

## Cost

Consumers see such tables under new names.

## Tests

The reproduction, and `test_tables_have_distinct_names`.
