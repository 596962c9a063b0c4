# A parameter of a row constructor was cast as text

## Found by

An independent model tester (sqlcheck).

## Symptom

30 days became zero, and a time was off by nine hours: `sqlcheck/row_parameter_for_interval_array_is_stored_as_zero`,
`sqlcheck/row_literal_follows_later_time_zone`.

## Cause

`CoerceRecord` used a cast from text, which reads the current settings, and kept the modifier only of a scalar interval.

## Fix

`ConvertFieldParameter` casts from the unknown type, as for a literal, and keeps the modifier of interval elements. So does a parameter for
a domain over an interval array.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The two reproductions. `literal_conversions.sql` covers other field types.
