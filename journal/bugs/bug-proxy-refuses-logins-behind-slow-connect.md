# The proxy refused every login behind a slow connection

## Found by

An independent model tester (clients).

## Symptom

If the first address of a node's name dropped packets, each login through the proxy got 57P03. Release 0.4.0 connected.

## Cause

The new timeout for a paused node's reply included the connection to the node, and equaled the timeout of its first address. The connection then had no client and closed.

## Fix

The timeout starts when the multiplexed connection is established. Each earlier step has its own.

## Cost

A node that pauses during a connection's set-up can hold a client for up to twice `--timeout`.

## Tests

`protocol/proxy_refuses_logins_behind_slow_connect`, and `protocol/proxy_hides_primary_behind_paused_node` for the timeout.
