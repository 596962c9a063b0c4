# A subscription stored values that their domain forbids

## Found by

An independent model tester (access).

## Symptom

The copy and the stream stored -100 and NULL in columns whose domains refuse them.

## Cause

The applier expected `ParseText` to check domains, which it does not.

## Fix

It executes the plan of `COPY`, which has those checks.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscription_ignores_domain_constraints.py`.
