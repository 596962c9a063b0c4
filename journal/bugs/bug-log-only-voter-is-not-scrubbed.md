# A log-only voter is never scrubbed

## Found by

An independent model tester (audit), who overwrote part of a closed segment of a log-only voter and waited for the scrub.

## Symptom

The damage stayed until `tallydb verify`, or until the node won an election and had to send that segment. By the code, a damaged copy of a state file
stayed too, and `scrub_age_seconds` grew, so `TallyDbScrubOverdue` would have fired on every log-only node after ten days. No commit was lost: the node
purged the segment when it read it, and handed over to the other log-only voter. With damage on both, the commits that two stale full voters lack would have had no readable copy.

## Cause

The scrubber pauses while a node has no engine, because a seed is about to replace its files. A log-only node never has one.

## Fix

The scrubber runs on a log-only node. The null engine lists no files, so a pass covers the log and the state files.

## Failed attempts

None.

## Cost

A pass reads the retained log at `scrub_rate_mb_per_second`.

## Tests

`test_scrub_repairs_the_files_of_a_log_only_voter`, which times out without the fix.
