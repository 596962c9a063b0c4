# A stored date of 0.1.0 followed the DateStyle of the session

## Found by

An independent model tester (upgrade).

## Symptom

With `DateStyle = DMY`, `'3/1/2024'` in a default, `CHECK` or index predicate became 3 January: wrong values, missing index entries and duplicates
(`upgrade/stored_date_follows_session_date_style`). `ALTER COLUMN TYPE` in such a session stored the wrong date permanently.

## Cause

0.1.0 had one date order, so it stored such a literal as written. 0.2.0 read it at each execution with the session's settings.

## Fix

`CoerceLiteral` makes each date or time literal of a stored definition a constant, month first. Every other stored literal is already independent of
the session, so this applies to all groups.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

`tests/backup/test_version1_definitions.py`: `test_dates_ignore_the_date_style_of_the_session`.
