# The proxy ignores its root certificate with sslmode=require

## Found by

An independent model tester (clients).

## Symptom

`tallydb proxy` accepts a node that libpq refuses in the same environment (`clients/proxy_require_ignores_root_certificate`).

## Cause

`Socket::StartTls` used the root certificate only from `verify-ca` on.

## Fix

As in libpq, every TLS mode verifies the chain if the given file exists. This also applies to `tallydb bench`.

## Failed attempts

None.

## Cost

A wrong `PGSSLROOTCERT` now prevents the connection.

## Tests

The reproduction.
