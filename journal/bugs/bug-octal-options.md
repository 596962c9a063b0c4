# A zero-padded index was read as octal

## Found by

An independent model tester (backup).

## Symptom

`backup/restore_reads_padded_index_as_octal`: `--to-index 00000000001000` restored index 512.

## Cause

CLI11 converts integers with base 0.

## Fix

`RequireDecimalIntegers` covers every integer option of every command.

## Failed attempts

None.

## Cost

Hexadecimal values are refused.

## Tests

The reproduction, and `test_index_with_leading_zeros_is_decimal`.
