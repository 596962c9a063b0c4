# Interval input had another SQLSTATE, and rejected punctuation

## Found by

An independent model tester (queries).

## Symptom

`CAST('-2147483648' AS interval year)` gave 22015 instead of 22008. `'[1]'::interval` gave 22007, where PostgreSQL reads one second.

## Cause

The parser had one counter for years and months, so an overflow of their sum was that of a field. Only whitespace and commas separated fields.

## Fix

Years are also counted separately, and other punctuation separates fields.

## Failed attempts

None.

## Cost

None. A unit without a number, which PostgreSQL 15 ignores, still gives 22007.

## Tests

`interval_input_limits.sql`.
