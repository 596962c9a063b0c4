# After a restore of the roles, the dumped hash is the password

## Found by

An independent model tester (clients).

## Symptom

The hash logged in as the superuser, and no real password did. PgBouncer's `auth_query` failed for that role.

## Cause

A generated password has two verifiers. `pg_authid` printed both, which is no verifier, and so was hashed as a password.

## Fix

It prints the standard one, and `PASSWORD` takes the first of two, so an earlier dump restores. PgBouncer then reuses the key of that verifier although it gets the salt of the other, so the server accepts a proof for either.

## Cost

One more HMAC for a wrong password.

## Tests

`access/role_dump_makes_verifier_the_password`.
