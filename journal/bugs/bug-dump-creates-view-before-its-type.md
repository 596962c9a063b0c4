# A dump created a view before the type of its column

## Found by

An independent model tester (schema), as a lead.

## Symptom

The restore failed with 42704 (`schema/dump_creates_grouped_view_before_its_type`).

## Cause

`pg_dump` creates a placeholder for a view that depends on a primary key. `pg_depend` had the types of the columns only for the view's query.

## Fix

`pg_depend` has them for the columns too.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
