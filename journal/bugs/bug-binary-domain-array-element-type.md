# asyncpg cannot send an array of a domain

## Found by

An independent model tester (types).

## Symptom

A parameter whose type is an array of a domain fails with 42804. Since d3d939be, that includes `currencies @> $1` if the domain has a modifier.

## Cause

asyncpg sends the OID of the base type, and `ReadArray` accepts only that of the domain.

## Fix

`ReadArray` also accepts the OID of the base type.

## Failed attempts

None was made.

## Cost

None.

## Tests

`drivers/binary_domain_array_refuses_base_type`.
