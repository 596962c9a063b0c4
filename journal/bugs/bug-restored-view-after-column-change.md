# A view could not be restored or written after a change of its table

## Found by

A model's review of the journal; an independent model tester (review of the schema fixes); the generator of migrations.

## Symptom

After `RENAME COLUMN`, or `ADD COLUMN` under a star, a restored view was not updatable, and was missing if it had `WITH CHECK OPTION` or grouped by the primary key.
A view whose star has two equal names was missing too (`schema/dump_loses_view_with_duplicate_star_columns`).

## Cause

The changed table was printed as a subquery. A star was replaced with names that could be ambiguous.

## Fix

`system/view_source_text.cc` prints the old names as column aliases, gives a conflicting new column an unused alias, and expands the stars that would select it.
A star of a `WITH` query with equal names gets an enclosing query.
The column aliases of a join apply by position, so `SetJoinAliases` derives the join's current columns from its inputs and moves each alias to its column.
All of 579 random views of nested, natural and aliased joins restored with PostgreSQL's rows, and without a subquery, after random column changes.

## Failed attempts

None.

## Cost

Printing a view parses it more often; not measured. The subquery remains for an added column beside an ambiguous star, or beside an alias of a join and a name that can be a whole row.
Such a view is never updatable. A subquery has no primary key, so `AddDependentGroupKeys` prints the columns that depend on a grouped key in `GROUP BY`.
A `json` column has no equality, so it is grouped by its text and converted back.
The restore still fails for a domain or composite type with `json`, and for a column without an unambiguous name (`schema/dump_loses_grouped_view_with_ambiguous_column`, open).

## Tests

The reproduction, `schema/dump_loses_grouped_view_with_ambiguous_star`, `schema/dump_loses_grouped_view_with_column_named_as_join`,
`schema/dump_loses_grouped_view_with_join_alias`, `schema/dump_loses_grouped_view_with_json_column`, `schema/dump_loses_view_after_column_change` and `test_differential_migrations.py`.
