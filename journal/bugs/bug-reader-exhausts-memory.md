# A reader credential exhausts a node's memory

## Found by

A model that read the code.

## Symptom

With a budget of 256 MB, incomplete frames took 607 MB, pipelined requests 514 MB and unread responses 262 MB, in proportion to the load
(`access/reader_exhausts_memory`).

## Cause

The peer transport limited only the size of one frame and the send queue of one connection.

## Fix

The connections, input buffers, pending requests and queued responses of all readers share one `ReaderMemoryBudget`: an eighth of the memory
budget, and at least 64 MB. A connection that would exceed it is closed. A request counts until its handler releases it, also after its connection
has closed. The same loads now take at most 61 MB.

## Failed attempts

None.

## Cost

One reader can use up the limit, and so fail the commands of other readers. A response counts as at most 16 MB, so that a reader can receive any
entry; responses with larger entries or rows can exceed the limit. Full credentials have no limit. Speed: not measured.

## Tests

The reproduction.
