# The proxy let the server disconnect a slow reader

## Found by

An independent model tester (clients).

## Symptom

`clients/proxy_disconnects_slow_reader`.

## Cause

The proxy wrote only after EPOLLOUT, which needs over 1 MB of free buffer on loopback. The server got no window update within `client_timeout_seconds`.

## Fix

A blocked write is repeated every 250 ms.

## Failed attempts

None.

## Cost

One timer for each blocked client; not measured.

## Tests

The reproduction, and `test_client_that_reads_slowly_gets_its_whole_result`.
