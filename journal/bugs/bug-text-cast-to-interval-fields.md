# A cast of text to an interval with fields reads a bare number differently

## Found by

An independent model tester (query results).

## Symptom

`'30'::text::interval day` is 30 days. PostgreSQL reads 30 seconds, and truncates them to zero. Release 0.2.0 has this bug too.

## Cause

`ConvertScalar` passes the modifier to the input function for every string type. PostgreSQL does so only for a literal.

## Fix

A query converts the text to `interval` first, and then applies the fields.

## Failed attempts

None. The same change would silently turn 30 days into zero in stored defaults, checks and views of earlier releases.
A version in the catalog does not suffice: release 0.2.0 dumps the cast as `days::interval day`, the text of a new definition, so a restore would make the same change.

## Cost

A stored definition differs from the same text in a query.

## Tests

`querycheck/text_cast_to_interval_uses_its_fields_for_input`. `querycheck/stored_text_cast_to_interval_uses_its_fields` is open.
