# The repair of invalid UTF-8 failed with a unique expression index

## Found by

An independent model tester (runtime).

## Symptom

Release 0.2.0 stored two texts that differ only in an invalid byte, under a unique index on `lower(c)`. After the upgrade, `REINDEX` fails with
23505, and `UPDATE` and `DELETE` fail with XX002.

## Cause

Every invalid byte now decodes as U+FFFD, so both rows have the same key, which is not their stored one.

## Fix

The upgrade step now drops such an index, repairs the rows, corrects the duplicates and creates the index again. The server is unchanged.

## Failed attempts

None.

## Cost

Uniqueness is not enforced while the index is absent.

## Tests

`test_invalid_text_with_equal_unique_keys_can_be_repaired` in `tests/clients/test_invalid_text.py`.
