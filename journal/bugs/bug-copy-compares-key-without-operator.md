# A copy failed for a key column whose type is a domain over an enum

## Found by

An independent model tester (subscriptions).

## Symptom

A table of over 10,000 rows failed with "operator does not exist". Release 0.4.0 copied it if that column was not the first.

## Cause

The ranges compared every key column with a literal. PostgreSQL has no such operator for that domain, nor for an extension's type under an empty `search_path`.

## Fix

Ranges use the leading key columns whose type is built in, an enum, or a domain directly over a built-in type. Without one, one transaction copies the table.

## Cost

Such a table has coarser ranges, or none.

## Tests

`copy_fails_for_enum_domain_in_later_key_column.py`, `test_copy_of_a_key_that_the_source_cannot_compare_with_a_literal`.
