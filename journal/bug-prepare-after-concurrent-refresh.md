# `PREPARE TRANSACTION` succeeded after `REFRESH CONCURRENTLY`

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

PostgreSQL fails with 0A000.

## Cause

PostgreSQL's refresh uses temporary tables, and this one does not.

## Fix

The transaction records the refresh, and `PREPARE TRANSACTION` fails with 0A000.

## Failed attempts

None. A related difference is unchanged, `recorded/waiting_refresh_takes_new_snapshot`: PostgreSQL joins the new rows of a refreshed source with the
old rows of other tables, and reads a rewritten table as empty. A statement here has one snapshot, and a refusal would fail every chain of refreshes
that overlap.

## Cost

Such a transaction can no longer be prepared.

## Tests

`commands_in_open_transactions.sql`.
