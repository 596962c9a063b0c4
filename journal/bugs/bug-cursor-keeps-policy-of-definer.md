# A cursor keeps the policy result of a `SECURITY DEFINER` function

## Found by

An independent model tester (plans).

## Symptom

After one `FETCH` inside such a function, the caller got the definer's rows. No release had this bug.

## Cause

The fix for [a `SET` clause in a loop](bug-set-clause-repeats-policy-function.md) kept the caches while the version of the settings was equal, and the definer's role is no setting.

## Fix

The version includes that role, and each new statement on a cursor discards the caches.

## Cost

None.

## Tests

`access/cursor_keeps_policy_of_security_definer`.
