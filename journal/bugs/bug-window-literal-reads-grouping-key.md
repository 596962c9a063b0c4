# A literal in a window read a key of grouping sets

## Found by

An independent model tester (grouping sets).

## Symptom

With `ROLLUP ('a' COLLATE "C")`, a window over that literal separated the subtotal from the other rows. PostgreSQL and release 0.2.0 do not.

## Cause

`ShareKeysWithOrderings` compared both as `text`. PostgreSQL compares them before the literal of the window has a type.

## Fix

`AnalyzeWindowKey` marks such a literal, so that it equals no key.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/window_literal_reads_grouping_key`.
