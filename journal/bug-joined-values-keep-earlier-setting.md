# Joined VALUES in a correlated subquery keep an earlier value of a setting

## Found by

An independent model tester (SQL fixes).

## Symptom

Beside `set_config`, `current_setting` in such a list returns its first value for every outer row.

## Cause

Not confirmed. The join appears to reuse its stored input for all outer rows.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`equivalence/joined_values_keep_earlier_setting` (open).
