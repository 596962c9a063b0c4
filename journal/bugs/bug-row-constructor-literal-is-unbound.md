# A literal in a stored row constructor followed the writer's settings

## Found by

An independent model tester (schema changes).

## Symptom

The default `ROW('01/02/2020', 30)` stored another date under another `DateStyle`
(`schema/literal_in_stored_row_constructor_follows_writer_settings`).

## Cause

The constructor bound the literal as `text`. The cast to the composite type converted it again, but had lost its location and so did not bind it.

## Fix

The literal keeps its location, and the cast replaces its binding.

## Failed attempts

None.

## Cost

A definition that 0.2.0 has stored keeps the text, because the settings of its creation were never stored. It must be set again.

## Tests

The reproduction, and `stored_expressions.sql`.
