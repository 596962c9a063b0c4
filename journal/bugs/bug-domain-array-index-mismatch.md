# A statement does not match an index on an array of a domain

## Found by

An independent model tester (types).

## Symptom

Since d3d939be, `ON CONFLICT (id) WHERE currencies @> '{EUR}'` fails with 42P10, and a query does not use the index with that predicate.

## Cause

`UnifyPolymorphicArguments` applies the domain to the statement's literal, but not to that of the stored index definition.

## Fix

`UsesDefinitionConversions` is the one condition for the conversions that stored definitions keep, and it includes conflict targets.

## Failed attempts

None was made.

## Cost

A query still does not use an index with such a predicate.

## Tests

`drivers/conflict_target_misses_index_on_domain_array`.
