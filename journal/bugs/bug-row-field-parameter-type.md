# A parameter in a row constructor is described as text

## Found by

An independent model tester (clients).

## Symptom

In `ROW($1, ...)::price`, `$1` is text in place of the type of its field. Another use of it compares text, so 9 is not below 10.

## Cause

The row constructor fixes the type before `CoerceRecord` knows the field.

## Fix

In a cast, an assignment or an argument of a routine, `InferFieldParameters` replaces that type if the field is the only reference so far.

## Failed attempts

None.

## Cost

None.

## Tests

`drivers/row_field_parameter_is_described_as_text`, `drivers/assigned_row_field_parameter_is_described_as_text`.
