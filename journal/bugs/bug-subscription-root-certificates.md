# Subscriptions trusted the wrong certificates

## Found by

Independent model testers (access and reports).

## Symptom

`sslrootcert=system` accepted any server. A replaced root file was ignored until a restart, also by `tallydb proxy`.

## Cause

The first was taken for a missing file. The contexts were cached by path.

## Fix

The value fails with 0A000. Each connection reads the file, and reuses the context only if the contents are equal.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`system_root_certificate_is_not_verified.py`, `subscription_keeps_replaced_root_certificates.py`.
