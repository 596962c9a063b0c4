# "Restore a fleet" failed as written

- **Found by:** an independent model tester (operator).
- **Symptom:** Step 1 printed no point and exited with 0 beside `lost+found`. Step 2 failed on a machine that still had its old node. The restored voter stayed without a zone.
  `REPOSITORY` had two meanings, and one block ran `fleet reconcile` on each machine. `status` on a node that waited for a member said only that it had "no handler".
- **Cause:** The test restored into empty directories, on one machine, without zones.
- **Fix:** Step 1 selects the directories with a file `group`, fails without a point, and moves the old nodes aside. Step 2 does not move them, because "Total over several groups" runs it beside the live nodes.
  The runbook ends with `fleet set-zones`, subscriptions and slots. A waiting node answers `status` with the cause.
- **Cost:** None.
- **Test:** `test_runbook_restores_fleet_with_zones_in_place`, `test_node_that_is_created_while_its_group_is_down_waits_for_the_settings`.
