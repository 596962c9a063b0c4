# A text field of a row constructor made an index depend on DateStyle

## Found by

An independent model tester (querycheck).

## Symptom

A partial unique index admitted a duplicate: `querycheck/text_field_makes_index_depend_on_date_style`. Release 0.2.0 also fails.

## Cause

The analysis converted `ROW('01/02/2020'::text, 30)::terms` to a constant, but the definition stored the text, which each session read with its settings.

## Fix

The conversion remains a stable cast while a definition is checked. An index or generated column with it fails with 42P17, as in PostgreSQL.

## Failed attempts

None.

## Cost

An existing index of this form keeps the defect, and its dump is refused. A column type change of its table also fails with 42P17
(`upgrade/row_literal_of_previous_release_blocks_type_change`, open). An exemption was rejected without being built, because the rewrite would evaluate the predicate with
the `DateStyle` of its session. Create the index again with the date in ISO format.

## Tests

The reproduction.
