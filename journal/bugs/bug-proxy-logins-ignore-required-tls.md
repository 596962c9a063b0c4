# Logins through an open plaintext proxy ignore `tls_mode = "required"`

## Found by

An independent model tester (clients).

## Symptom

After the reload, new clients kept logging in without encryption.

## Cause

The check passed every channel, because its connection had passed under the earlier setting.

## Fix

Each login checks the proxy's connection.

## Cost

Such a proxy must be restarted.

## Tests

`access/proxy_logins_ignore_required_tls`.
