# The owner of a subscribed table could become a superuser

## Found by

An independent model tester (access).

## Symptom

A default that cast text to an array of a domain ran the owner's function as the first administrator. So did built-in functions in defaults.

## Cause

The applier changed its role only if the plan listed a call of a routine. That list omits built-in functions and checks that a conversion finds at run time.

## Fix

Every change runs as the table's owner, with its privileges. Forced row security fails with 0A000. The constraints of a partition now run as the owner of its root, as for `INSERT`, so one that can call functions is refused if its own owner has fewer privileges.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscribed_table_owner_becomes_superuser.py`, `test_subscription_resumes_after_a_refusal_of_access`, `test_applier_differential.py`.
