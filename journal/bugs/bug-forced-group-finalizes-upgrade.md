# force-new-group finalized an upgrade

## Found by

An independent model tester (recovery).

## Symptom

After "Lost majority" during an upgrade, 0.1.0 refused the group (`recovery/forced_group_finalizes_upgrade`).

## Cause

The new membership had the default, latest format. `restore` built its membership in the same way.

## Fix

`force-new-group` keeps the survivor's format. `restore` keeps format 1, which decides [the meaning of the
tables](bug-upgrade-changes-expression-rules.md), and says so.

## Failed attempts

None.

## Cost

Such a group needs `upgrade finalize`.

## Tests

`tests/backup/test_version1_definitions.py`: `test_forced_group_keeps_its_format`, and the `restored` variant of each test.
