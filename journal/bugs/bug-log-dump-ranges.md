# `log dump` misread the entries at the edge of its range

## Found by

Independent model testers (backup, and an earlier audit).

## Symptom

It printed old table names (`backup/dump_from_index_uses_stale_definitions`, `earlier/dump_from_index_schema`), omitted transactions with exit code 0
(`backup/archive_dump_by_time_skips_damaged_file`), or reported a false gap (`backup/archive_dump_fails_after_expire`).

## Cause

It skipped the schema changes between the engine's files and the first index, ignored a damaged file beside a time limit, and did not read the backup's own entries.

## Fix

It applies schema changes from the durable point on, requires the entries that border on a time limit, and reads the backup's entries.

## Failed attempts

None.

## Cost

`--from-index` reads the log from the durable point. Not measured.

## Tests

The reproductions, and `test_archive_dump_refuses_a_missing_file_at_either_end_of_its_times`.
