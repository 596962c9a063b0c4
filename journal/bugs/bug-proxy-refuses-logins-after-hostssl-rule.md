# A proxy keeps its plaintext connection after a new `hostssl` rule

## Found by

An independent model tester (plans).

## Symptom

After a reload from `tls_mode = "off"` with such a rule, new logins fail while an older session is open.

## Cause

Only the refusal for `tls_mode` retires the connection.

## Fix

Open. Retiring it after each refusal by a rule would open a connection for every rejected login. Restart the proxy.

## Cost

None.

## Tests

`access/proxy_refuses_logins_after_hostssl_rule`, an expected failure.
