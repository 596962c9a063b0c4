# `log dump --data-dir --from-index` hid that chunks were missing

## Found by

An independent model tester (change stream).

## Symptom

The commit of a large transaction whose chunks were purged had no rows and no `is_incomplete`.

## Cause

The command took every `--from-index` for a resumed stream, whose reader has the earlier chunks.

## Fix

A dump of the files is never a resumed stream, as for the archive.

## Failed attempts

None.

## Cost

It prints no `abort` at a new epoch for a transaction of which it has printed no line.

## Tests

`restores/file_dump_from_index_hides_purged_chunks`.
