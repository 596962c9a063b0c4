# `reset-password` left an expired role unable to log in

## Found by

An independent model tester (upgrade).

## Symptom

`upgrade/reset_password_keeps_expiry`.

## Cause

It kept `VALID UNTIL`.

## Fix

It removes an expiry that has passed, and keeps a future one.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
