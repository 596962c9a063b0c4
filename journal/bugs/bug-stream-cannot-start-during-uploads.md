# A stream could not start while large transactions overlapped

## Found by

An independent model tester (clients).

## Symptom

`--from-now` printed nothing and failed after its timeout, beside four sessions that loaded 8 MB each.

## Cause

It waited for a snapshot without an upload, because only the log has the table definitions of their chunks.

## Fix

It waits only until each upload of a snapshot has logged a chunk since the first snapshot, takes the definitions from there, and prints the earlier chunks first, as it does those of a prepare.

The same tester saw that `LoadCatalog` compared an upload's counter with a log index. That gave no wrong line: an `abort` is printed only at a later epoch, and so after all chunks of its write. The comparison is gone.

## Failed attempts

None.

## Cost

The start reads the earlier chunks of running transactions.

## Tests

`change_stream/stream_cannot_start_during_parallel_load`, `change_stream/stream_from_now_has_whole_uploads`.
