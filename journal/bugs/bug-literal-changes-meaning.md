# A literal changed its meaning as a parameter or in a cursor

## Found by

Independent model testers (clients, queries, drivers).

## Symptom

`EXECUTE purge('30'::interval day)` passed 0 days, `USDT` was stored as `USD`, and subtotals were lost:
`clients/execute_reads_interval_literal_as_seconds`, `clients/execute_rejects_type_modifier_in_argument`,
`clients/row_literal_is_truncated_in_assignment`, `clients/parameter_cast_to_domain_is_truncated`,
`clients/parameter_for_interval_domain_is_stored_as_zero`, `drivers/domain_array_literal_ignores_element_modifier`,
`queries/rollup_key_with_extracted_literal_loses_subtotals`, `clients/rollup_subtotal_loses_repeated_key_expression`,
`queries/returned_cursor_reads_literal_in_zone_of_fetch`.

## Cause

A type modifier was applied by an explicit cast after the input, not by the input. Templates of `EXECUTE` and of grouping sets never
returned to their literals. A routine converted a literal at its first evaluation.

## Fix

A parameter or array literal of a domain is read with the domain's modifier, and a field of a row constructor gets the modifier in the
context of the row. `EXECUTE` has a template only for plain literals, and grouping sets have none. A late conversion uses the settings with
which the execution began.

## Failed attempts

None.

## Cost

Those simple queries are parsed and planned for each distinct text. Speed: not measured.

## Tests

`literal_conversions.sql`, `grouping_keys.sql`, and the reproductions.
