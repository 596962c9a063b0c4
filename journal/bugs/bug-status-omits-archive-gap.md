# status did not report a gap in the archive

## Found by

An independent model tester (restores and forced groups).

## Symptom

The only node skipped a damaged entry. No restore reached a later commit, and only a metric showed that.

## Cause

`DescribeStall` looked only at the end of the archive.

## Fix

It reports a gap whose start has not moved for 5 s.

## Tests

`backup/status_omits_gap_of_archive`.
