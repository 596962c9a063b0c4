# The proxy ignored the exit of a client with a full window

## Found by

An independent model tester (clients).

## Symptom

Its transaction kept its locks: `clients/proxy_ignores_client_exit_with_full_window`.

## Cause

The proxy closed a channel only when it read the end of the socket, and it does not read while the window is full.

## Fix

It closes the channel of a closed client once the window has stayed full for 250 ms.

## Failed attempts

None.

## Cost

The unsent requests of such a client are dropped.

## Tests

The reproduction, and `test_client_that_exits_with_a_full_window_loses_its_locks`.
