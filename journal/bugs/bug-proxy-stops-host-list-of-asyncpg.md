# The proxy stopped asyncpg's host list

## Found by

An independent model tester (clients).

## Symptom

asyncpg reached no node while its first host was down.

## Cause

The proxy turned a refused connection into 57P03. `connect_utils._connect` of asyncpg 0.27 tries the next host only after an `OSError` or a timeout.

## Fix

After a failed TCP connect, the node's local port stops listening, and the proxy probes the node every 50 ms. The port stays bound, so no other process can take it and receive logins.

## Rejected options

A reset during the TLS negotiation suits asyncpg, but libpq then tries no other host. Both send the same eight bytes first, so no answer suits both.
Probes of a reachable node would only shorten the period: a pool reconnects at the moment of the failure, before any probe.

## Cost

Only the first clients get the cause, and asyncpg's first attempt still fails. A returning node is reachable up to 50 ms later.

## Tests

`protocol/proxy_stops_host_list_of_asyncpg`.
Still open, and expected to fail: `protocol/proxy_fails_first_attempt_of_asyncpg`.
