# Prefetches of an index scan retained wide rows

## Found by

An independent model tester (storage).

## Symptom

Cursors that had fetched two small rows took a node to between 410 and 640 MB, with a bound of 384 MB.

## Cause

Up to 24 fibers each read a row of any size before the size limit was tested again. They are outside the account of the session, and the rows stayed in the batch.

## Fix

A prefetched row above 64 KiB is discarded, and ends the batch. Of the reads that io_uring does not serve, which include all large blocks, one runs at a time. The peak is 89 MB.

## Cost

The first wide row of a batch is read twice.

## Tests

`resources/overlapped_lookups_exceed_memory_bound`.
