# PREPARE did not find a type that another session had created

## Found by

An independent model tester (schema).

## Symptom

42704: `schema/prepare_does_not_see_new_type`.

## Cause

It resolved its parameter types before it refreshed the catalog.

## Fix

The analysis begins before the types are resolved.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
