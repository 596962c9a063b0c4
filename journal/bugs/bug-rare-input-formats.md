# Rare input formats of dates and network addresses are refused

## Found by

An independent model tester (types), and a comparison of 122 inputs with PostgreSQL 15.

## Symptom

`2024--03--01` and `2024-03-01 allballs` fail with 22007. The `cidr` `0x0a` and the `inet` `::ffff:1.2.3` fail with 22P02. PostgreSQL accepts them.
No accepted input had another value than in PostgreSQL.

## Cause

The parsers lacked these formats.

## Fix

The four formats are accepted. A comparison of 12,000 random inputs with PostgreSQL 15 found no other value. It found forms that are still refused, such as `2024--03--01+02`
and `::1..2`. Unlike PostgreSQL, TallyDB accepts a weekday before `2024-03-01`.

## Failed attempts

None was made. A refusal of the weekday would break released data: a view stores `'Fri 2024-03-01'::date` as it was written, and its dump prints that text. The accepted value is right.

## Cost

None.

## Tests

`types/rare_date_input_is_refused` and `types/rare_network_input_is_refused`.
Still open, and expected to fail: `types/date_with_leading_weekday_is_accepted`.

Open, and expected to fail: `types/malformed_date_and_address_are_refused` has the two refused forms.
