# One session could use up the POSIX time zones of a node

## Found by

A model's review of the manual and the journal.

## Symptom

`recorded/one_session_exhausts_time_zones`: after 1,000 different specifications, every new one failed with 54000 until a restart.

## Cause

Abseil never frees a zone, so their number was limited. Fixed offsets were never freed either, and had no limit.

## Fix

`sql::TimeZone` holds an installed zone, a fixed offset or a reference-counted `PosixZoneRule`, which computes the transitions of a year on demand.
The limit is gone.

## Failed attempts

None.

## Cost

Not measured. A rule with an incomplete date, such as `M3`, is now refused.

## Tests

That case. The differential tests compare POSIX zones with PostgreSQL.
