# A subscription kept writing after its owner was dropped

## Found by

An independent model tester (access).

## Symptom

`NOSUPERUSER` and `DROP ROLE` had no effect on it.

## Cause

The stored owner was only reported.

## Fix

The session is the owner's, and each new catalog version is checked for its attribute. `DROP ROLE` fails with 2BP01.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscription_outlives_its_owner.py`, `test_subscription_resumes_after_a_refusal_of_access`.
