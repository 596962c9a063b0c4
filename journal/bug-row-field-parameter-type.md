# A parameter in a row constructor is described as text

## Found by

An independent model tester (clients).

## Symptom

In `ROW($1, ...)::price`, `$1` is text in place of the type of its field. Another use of it compares text, so 9 is not below 10.

## Cause

The row constructor fixes the type before `CoerceRecord` knows the field.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/row_field_parameter_is_described_as_text`.
