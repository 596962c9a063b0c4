# A stored wide row stopped the change stream

## Found by

An independent model tester (memory).

## Symptom

With default settings and 2 GiB, each stream ended without a message at the update of a 60 MB row that release 0.4.0 had stored and streamed.

## Cause

The sender recorded no row size, so its guarantee did not cover the copies of the row. The governor refused it during a blocked write, which closed the connection.

## Fix

The sender records the size of each log entry, segment buffer and change. The cost: its guarantee stays at that of the widest one until the stream ends.

## Tests

`resources/stored_wide_row_stops_change_stream`.
