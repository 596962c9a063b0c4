# The operators of pg_trgm did not belong to the extension

## Found by

An independent model tester (schema).

## Symptom

`schema/dump_of_trigram_operator_fails_in_both_directions` and `schema/drop_extension_ignores_operator_in_check`.

## Cause

They are built in, so they had no schema, and stored text did not distinguish `%` from the remainder.

## Fix

They are stored as `OPERATOR(public.%)`, which release 0.2.0 accepts too (`catalog/trigram_operators.h`). That text depends on the extension, and is printed with its schema.
A statement can use that schema as the qualifier.

## Failed attempts

The first version failed in `ALTER COLUMN TYPE` if the extension was not in `public`. The generator of migrations found that.

## Cost

A definition of release 0.2.0 gets the dependency, and a view or policy the qualifier, only when it is created again.

## Tests

The reproductions, `test_differential_migrations.py` and `test_definitions_of_previous_release`.
