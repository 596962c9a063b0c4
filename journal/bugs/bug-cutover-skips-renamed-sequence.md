# A cutover skips a sequence with another name

## Found by

An independent model tester (migration).

## Symptom

The target issued used ids.

## Cause

Sequences were matched by name, and the others silently omitted.

## Fix

They are matched by column first, and a used one without a counterpart is refused.

## Tests

`migration/cutover_skips_renamed_sequence`.
