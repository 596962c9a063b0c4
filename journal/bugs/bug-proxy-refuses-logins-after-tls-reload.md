# A proxy refuses every login after the node has begun to require TLS

## Found by

An independent model tester (access).

## Symptom

With `--sslmode prefer`, no client could log in while one older session was open. No release had this bug.

## Cause

The node now refuses logins on a plaintext multiplexed connection, and the proxy kept using that connection.

## Fix

After that refusal, the proxy leaves the connection to its sessions and opens another one.

## Cost

The first login on each such connection still fails.

## Tests

`access/proxy_refuses_logins_after_tls_is_required`.
