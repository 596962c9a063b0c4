# The documented TCP timeout aborted a waiting COPY

## Found by

An independent model tester (clients).

## Symptom

With `tcp_user_timeout=3000`, a `COPY` of 2 MB that waited for a lock lost its connection.

## Cause

Linux applies that timeout to a zero window, and the node read nothing while a statement waited.

## Fix

Every 500 ms in which it has read less than that, the connection buffers a twelfth of the socket's queue, and at least 128 KiB. That reopens the window. These buffers have a budget of their own, which is half as large as that of messages.

An independent model tester (client fixes) broke the first version twice. It skipped after any read, so a slow `COPY` still timed out, and it shared the budget of messages, which then got 53200.

The proxy had the same defect towards its clients, because a channel's window stays closed while the statement waits. It now uses the same `ReadAheadBuffer`, every 250 ms, with 256 MiB for all clients.

## Rejected options

A recommended timeout above `lock_timeout` would delay the detection of a machine without power from 3 to over 30 s.

## Cost

Up to about 1 MB for each second of a wait in a node, and twice that in the proxy. With a budget exhausted, the timeout still applies.

That rate holds for receive buffers of 6 MiB. A kernel that grows them to 32 MiB needs up to 5 MB/s, so the budget ends sooner. For that reason, the script of the slow `COPY` failed once in `make test-release`, and in 5 of 16 runs on a busy machine.
It passed 24 of 24 runs with buffers of 6 MiB, and as many with a larger budget. It now has a budget that its six clients cannot exhaust; the exhausted budget stays an open bug with its own script.
With the original bug restored, a second reader saw the old and the new script fail five of five runs on three cores, and the new one only one of four on 32. So `SmallReadDoesNotPreventReadAhead` now checks that cause without timing.

## Tests

`protocol/documented_tcp_timeout_aborts_waiting_copy`, `protocol/documented_tcp_timeout_aborts_slow_copy`, `protocol/read_ahead_refuses_large_messages`, `protocol/waiting_copy_loses_buffered_input`, `protocol/tcp_timeout_aborts_waiting_copy_behind_proxy`.

Open, and expected to fail: `protocol/tcp_timeout_aborts_copy_beyond_read_ahead_limit` exhausts the budget with eight clients.
