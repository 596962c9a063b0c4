# A dump of an archive fails at a damaged file before its range

## Found by

An independent model tester (restore, reconciliation and dump fixes).

## Symptom

An archive file before the oldest backup is damaged, which `repository verify` accepts. `log dump --repository --from-index` prints a later range that creates a table
with a `numeric` key, and exits with 1. The group has never run an earlier release.

## Cause

`VisitEarlierRecords` reads the whole earlier archive, also for an entry of the current format.

## Fix

The catalog row of a table has the field `preserves_key_text`, which earlier releases ignore and do not store. `EarlierKeyModifiers` reads the earlier log only for a row without it.

## Failed attempts

None.

## Cost

20 bytes per table definition.

## Tests

`restores/archive_dump_reads_damaged_earlier_file`.
