# A subscription retried a large `bytea` value forever

## Found by

An independent model tester (subscriptions).

## Symptom

With `max_message_size_mb = 10`, a value of 9.5 MB, or an update of 4.9 MB under `FULL`, failed with 53200 in every attempt. Release 0.4.0 applied both.

## Cause

The limit of a message leaves room for a parsed value of half its size, but `ParseText` required room for the whole hexadecimal text.

## Fix

`ParseText` checks the decoded size of such a value. Other types can still be retried above half of the limit, as the manual says.

## Cost

One comparison for each parsed value.

## Tests

`large_row_is_retried_forever.py`.
