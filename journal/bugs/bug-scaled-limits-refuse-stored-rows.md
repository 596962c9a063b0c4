# New memory limits refused stored rows and their dumps

## Found by

An independent model tester (limits), before the release.

## Symptom

With 1 GiB of memory, `runtime/wide_row_with_trigger_cannot_be_updated` and `runtime/literal_below_message_size_is_refused` got 53200, and
`runtime/pg_restore_refuses_accepted_row` restored an empty table.

## Cause

The default message size followed the budget, down to 5 MB, and the limit of large values is three messages. A COPY line can be twice as long as its
row, and a trigger holds four copies. The check of an encoded row also added it to the counted copies, which refused rows that 0.2.0 stored.

## Fix

The default is 128 MB again, and the row limit and the scaling of statements are removed. An encoded row or key is compared with the whole limit of
large values (`CheckLargeValueSize`), whatever the current usage.

## Failed attempts

None. Any default below that of an earlier release refuses some dump of that release.

## Cost

[The default settings exceed the memory bound of a small machine](bug-default-message-size-exceeds-memory-bound.md) again. One encoded row can now be
as large as the limit while counted values also fill it. Speed not measured.

## Tests

The three reproductions, and `test_row_above_half_of_the_large_value_limit_is_stored_and_updated` in `tests/clients/test_limit_exemptions.py`.
