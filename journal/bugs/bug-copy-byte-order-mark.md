# A COPY round trip dropped a leading U+FEFF

## Found by

An independent model tester (drivers).

## Symptom

`drivers/copy_round_trip_drops_leading_byte_order_mark`.

## Cause

`COPY FROM` skips a byte order mark, and `COPY TO` did not protect a value that starts with one.

## Fix

`COPY TO` escapes it in the text format and quotes it in CSV. In data of another producer, the first value's leading U+FEFF cannot be told
from a byte order mark, and is still skipped as the manual says.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
