# A proxy kept its plaintext connection after a new `hostssl` rule

## Found by

An independent model tester (plans).

## Symptom

After a reload from `tls_mode = "off"` with such a rule, new logins failed while an older session was open.

## Cause

Only the refusal for `tls_mode` retired the connection.

## Fix

After any refusal with 28000 on a plaintext connection, the proxy probes whether the node now offers TLS, and retires the connection if it does.

## Rejected options

Retiring the connection after each refusal would keep one open for every rejected login that a session follows.

## Cost

One probe at a time for each plaintext connection, while logins are refused.

## Tests

`access/proxy_refuses_logins_after_hostssl_rule`.
