# A CALL that committed lost its suspended portal

## Found by

An independent model tester (followup).

## Symptom

The second Execute failed with 34000, which rolled back the procedure's last transaction: `followup/committing_call_loses_suspended_portal`.

## Cause

A portal whose command had ended its transaction was closed after Execute, even after PortalSuspended.

## Fix

Such a portal stays open until it completes or the next transaction ends. Its row is already stored.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
