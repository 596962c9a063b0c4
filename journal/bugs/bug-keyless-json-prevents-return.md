# A table without a key and with `json` prevents the return

## Found by

An independent model tester (reports).

## Symptom

Its first update stopped the reverse subscription.

## Cause

PostgreSQL has no `=` for that type.

## Fix

`start` refuses the table if a side is PostgreSQL.

## Tests

`migration/keyless_json_table_prevents_return`.
