# `fleet start` started the nodes from before a restore

## Found by

An independent model tester (follow-up of leads).

## Symptom

After a fleet restore with the old directories left in place, two hosts of one connection list acknowledged commits, and `fleet status`
exited with 0 (`followup/fleet_start_revives_old_group`).

## Cause

`StartLocalNodes` did not compare a directory's `group.pem` with the fleet's.

## Fix

It refuses such a directory, also while its node runs. `fleet status` exits with 1 if a listed node belongs to another group.

## Failed attempts

An independent model tester (fleet fixes) broke the first fix: it compared the files' text, and refused a copy without its final newline
(`payments/fleet_start_refuses_equivalent_credentials`). It now compares group ids.

## Cost

None.

## Tests

The reproduction, and `test_fleet_commands_refuse_a_node_of_another_group`.
