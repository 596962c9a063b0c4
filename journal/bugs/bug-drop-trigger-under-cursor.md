# `DROP TRIGGER` failed while a cursor read the table

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

55006, where PostgreSQL succeeds.

## Cause

`OpenTableGuard` treated every `DROP` alike.

## Fix

It ignores the cursors and statements that write no table.

## Failed attempts

None.

## Cost

None.

## Tests

`commands_in_open_transactions.sql`.
