# The audit log records an ignored REVOKE as successful

## Found by

An independent model tester (review of the access and lock fixes).

## Symptom

A `GRANT` or `REVOKE` by a role that is not the owner had no effect, but was audited with 00000 (`access/audit_log_records_ignored_revoke_as_success`).
It also succeeded with a missing grantee or an invalid privilege (`access/ddl_privilege_checks_differ`).

## Cause

[An unreleased change](bug-grant-by-other-role-fails.md) replaced the documented 42501 by PostgreSQL's warning.

## Fix

That change is reverted.

## Failed attempts

None.

## Cost

`recorded/grant_by_other_role_fails` is open again.

## Tests

The two reproductions.
