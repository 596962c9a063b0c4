# A resumed stream fails on a damaged segment before its token

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

The stream of a one-node group stops at a `CREATE TABLE` with a `numeric` key, and reports a segment that it has already consumed.

## Cause

Since [an earlier fix](bug-stream-from-index-misses-key-change.md), `FindEarlierKeyModifiers` reads the whole retained log, even if no earlier release wrote it.

## Fix

The stream reads the earlier log [only for a definition of an earlier release](bug-archive-dump-reads-damaged-earlier-file.md).

## Failed attempts

None was made.

## Cost

See that fix.

## Tests

`restores/resumed_stream_reads_damaged_earlier_segment`.
