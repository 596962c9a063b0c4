# A cached corrupted page made every recovery fail

## Found by

An independent model tester of the fixes for commands, repair and elections.

## Symptom

`storage/cached_checksum_error_in_compaction_stops_node`: after one wrong read, a node without peers refuses writes indefinitely.

## Cause

Only the scrubber of an open engine evicted the page, and each recovery's compaction failed at that page first.

## Fix

The engine's destructor evicts the files that its checksum errors name from the page cache. No file is changed or deleted.

## Failed attempts

None.

## Cost

That file is read from the disk again. Not measured.

## Tests

The reproduction.
