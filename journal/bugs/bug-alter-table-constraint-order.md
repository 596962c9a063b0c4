# ALTER TABLE added constraints before their columns and keys

## Found by

An independent model tester (schema).

## Symptom

`ADD FOREIGN KEY ..., ADD UNIQUE ...` failed with 42830, and a `CHECK` of a new column that names a later one with 42703
(`schema/alter_table_adds_constraints_before_their_prerequisites`).

## Cause

Constraints were added in the written order, and those of a new column with that column.

## Fix

As in PostgreSQL, columns come first, then keys, and then checks and foreign keys.

## Failed attempts

None.

## Cost

None known.

## Tests

The reproduction. In one run of 3,500 random statements with two or three commands, every result that changed became that of PostgreSQL 15.
