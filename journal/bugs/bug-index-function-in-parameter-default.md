# Replacing a function in a parameter default left an index stale

## Found by

An independent model tester (schema changes).

## Symptom

An index on `f(amount)`, where a default of `f` calls `g`, kept its entries when `g` was replaced, and reads failed with XX002
(`schema/function_in_parameter_default_does_not_rebuild_index`).

## Cause

`RebuildIndexesOfRoutine` searched only the bodies of possible callers.

## Fix

It also searches their parameter defaults.

## Failed attempts

None.

## Cost

Such a replacement now rebuilds the index.

## Tests

The reproduction.
