# A clock step together with an outage hides an expired commit

## Found by

The author of [the comparison by uptime](bug-clock-step-between-prepares-hides-commit.md).

## Symptom

A group prepares a branch while its clock is ahead, and then has no primary. The step and the outage both exceed the margin.
After the other group's commit has expired, `fleet reconcile --after-restore` rolls back the branch.

## Cause

The prepare is newer than the deleted outcome both by the wall clock and by the uptime.

## Fix

Open.

## Failed attempts

None was built, because no comparison of times can succeed. In a second history the deleted outcome has another gid, and the branch is prepared later, with a correct
clock and no outage. The groups store the same rows, and the manual promises a rollback. A fix must keep every committed gid, or exchange a logical time between the groups.

## Cost

None.

## Tests

`payments/clock_step_and_outage_hide_commit` is open.
