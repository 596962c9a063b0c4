# A POSIX time zone changed the keys of stored indexes

## Found by

An independent model tester (limits), before the release.

## Symptom

`runtime/old_index_admits_duplicate_in_permanent_dst_zone`: in `EST5EDT,0/0,J365/25`, the first local hour of a year converted one hour earlier than
in 0.2.0, so a unique expression index admitted a duplicate.

## Cause

`PosixZoneRule::ConvertToUnixSeconds` tested which offset was valid. Where two transitions coincide, 0.2.0 and PostgreSQL treat the hour as skipped
instead.

## Fix

The conversion uses the last transition whose new local time is not after the input, as Abseil did for 0.2.0.

## Failed attempts

None.

## Cost

Not measured.

## Tests

That reproduction, and `test_first_hour_of_year_in_permanent_daylight_saving_zone_keeps_its_result` in `tests/clients/test_limit_exemptions.py`.
