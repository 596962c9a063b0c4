# A dump loses a view with a literal of a domain over `regclass`

## Found by

An independent model tester (dumps and migrations).

## Symptom

The restore of such a view fails, also with a domain over `regproc`. Release 0.2.0 has the same bug.

## Cause

`ConsumeBoundReference` in `src/sql/catalog/bound_text.cc` requires `::reg` after a literal, so the dump has the internal `pg_oid` name.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`backup/dump_loses_view_with_regclass_domain`, marked `open`.
