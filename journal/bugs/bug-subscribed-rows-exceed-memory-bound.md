# Large rows of a source exceeded the memory bound

## Found by

Independent model testers (access, leads and reports).

## Symptom

With a bound of 384 MB, one streamed row took 776 MB, and eight copy workers with rows of 10 MB took 500 MB.

## Cause

No buffer of a connection, receiver or worker was counted or freed.

## Fix

A message is admitted by its header, and charged as a large value. The stream holds one at a time, the workers of a copy share a quarter of the limit, and such a commit waits for its publication. Rows of 10 MB now peak at 122 MB in a copy and 260 MB in the stream. The first version closed the connection at an oversized message, which made `SKIP` impossible; the message is now discarded as it arrives.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`streamed_row_exceeds_memory_bound.py`, `subscribed_large_value_exceeds_memory_bound.py`, `copy_of_wide_rows_exceeds_memory_bound.py`, `test_commits_before_an_error_of_the_stream_are_applied`.
