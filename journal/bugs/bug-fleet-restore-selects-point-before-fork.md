# The fleet runbook selected a restore point from before force-new-group

## Found by

An independent model tester (operator's tools).

## Symptom

Step 1 of "Restore a fleet" listed the old repository of a forced group, and printed its last point. Every restore exited with 0, without the later payments.

## Cause

`repository list` ignored the fork record, and `restore` accepts a point before the fork.

## Fix

`repository list` refuses such a repository and names the new one, so the step prints no point. `--accept-missing-commits` overrides that.

## Cost

None.

## Tests

`backup/fleet_restore_runbook_selects_point_before_forced_group`.
