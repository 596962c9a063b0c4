# A text filter selects other rows on the return

## Found by

An independent model tester (migration).

## Symptom

With `merchant >= 'n'` from an ICU database, `Zalando` moved, but was outside the group's fence and publication.

## Cause

Each side evaluated the filter in its own collation.

## Fix

The filter becomes the check of a temporary table on PostgreSQL, whose node tree shows the collation of each function. One that orders text or classifies characters in a linguistic collation is refused. Equality and `COLLATE "C"` are accepted.

## Cost

One rolled-back transaction for each filtered table of PostgreSQL.

## Tests

`migration/text_filter_selects_other_rows_on_return`, `migration/remedies_permit_migration`.
