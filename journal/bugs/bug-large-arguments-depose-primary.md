# Calls with large arguments and small results depose the primary

## Found by

A model that reproduced a limit from the known issues.

## Symptom

One expression with 10,000 calls of `md5` on 4 MB computed for over 10 s without a yield, which caused a [handover](bug-spinning-primary-keeps-role.md).

## Cause

The evaluator checked for interrupts only after large results.

## Fix

It also checks before a call with an argument of 256 KiB or more.

## Failed attempts

None.

## Cost

One comparison for each argument. Not measured.

## Tests

`consensus/straight_line_expression_deposes_primary`.
