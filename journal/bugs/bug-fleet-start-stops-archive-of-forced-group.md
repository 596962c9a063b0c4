# fleet start returned a forced group to the old group's archive

## Found by

An independent model tester (leads of earlier reviews).

## Symptom

Nothing was archived after the next `fleet start`, and a later `restore` lacked those commits.

## Cause

The topology's `log_archive_directory` overwrote the line of `force-new-group`, unchecked.

## Fix

`fleet start` and `fleet reload` use the forced group's repository inside the named one, and refuse any other repository of another group. A refusal alone would have needed an operator for the default case.

## Cost

None.

## Tests

`backup/fleet_start_stops_archive_of_forced_group`, `test_fleet_reports_a_missing_archive_and_refuses_that_of_another_group`.
