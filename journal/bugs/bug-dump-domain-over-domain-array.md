# A dump loses an expression on a domain over a domain array

## Found by

An independent model tester (domains).

## Symptom

The restore of a generated column or partial index fails with 42P17 if it reads a domain over an array of a domain with a constraint.

## Cause

The dump printed each implicit conversion as a cast. That to the base type checks the elements again, and the check is not immutable.
An index refuses every cast to a domain, so one that passes an integer to a function of a domain was lost too.

## Fix

`ConvertOperand` omits these casts. An argument of an overloaded function keeps its cast, which selects the function, so that case is open.

## Failed attempts

None.

## Cost

The text of such an expression lacks a cast that PostgreSQL prints.

## Tests

`schema/dump_loses_expression_on_domain_over_domain_array`, `backup/dump_loses_index_with_domain_argument`;
`backup/dump_loses_index_with_overloaded_domain_argument`, marked `open`.
