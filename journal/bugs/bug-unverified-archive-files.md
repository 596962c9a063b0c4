# Nodes purged their log behind archive files that were damaged, unsynced or absent

## Found by

Independent model testers (backup, payments, restores). The manual stated the gap after a seed as a limit.

## Symptom

`restore` failed at a gap that no log could fill any more: `backup/archiver_adopts_file_after_failed_sync`,
`payments/known_a3_damaged_archive_file_goes_unnoticed`, `recovery/seed_leaves_archive_gap`, `restores/gap_metric_misses_lost_archive_file`.

## Cause

The archiver trusted the name of a file, never read one again, and copied only from its node's log, which starts at a seed.

## Fix

It reads a file and syncs its directories before it adopts it, and after a failed write of its own it writes again. `ArchiveScrubber` reads the archive after the newest
backup at each start and every hour, and lists one of its directories every second. The archiver replaces missing or damaged entries from its log, or from another member's archive (`read_archived_entries`) or log.
If no member has them, as when only the seeded node archives, the gap alert fires and a restore across the gap fails.

## Failed attempts

None.

## Cost

Each replica reads a shared archive once as it grows. During a scrub, each node reads for 50 ms of every second. The effect on commits was not measured.

## Tests

`test_seeded_node_fills_its_own_archive_from_those_of_the_members`, `test_damaged_archive_file_is_rewritten_from_the_log_or_reported`, and the reproductions.
