# The proxy hid the primary behind a paused node

## Found by

An independent model tester (clients).

## Symptom

pgJDBC's `getConnection` blocked until the paused former primary resumed.

## Cause

The proxy answers `SSLRequest` itself, which ends the driver's only default timeout, and a new channel had no timeout.

## Fix

A client whose startup packet has no reply within `--timeout` gets 57P03.

## Cost

A node that needs longer than that to start a login refuses the client.

## Tests

`protocol/proxy_hides_primary_behind_paused_node`.
