# A setting stayed in force after its removal from the topology

## Found by

An independent model tester (upgrade).

## Symptom

`upgrade/fleet_reload_keeps_removed_setting`.

## Cause

The commands only added and replaced keys, and could not tell theirs from an operator's.

## Fix

They end each of their lines with a comment, and remove marked lines that the topology no longer has.

## Failed attempts

None.

## Cost

A setting that was removed from the topology before this release first wrote the file has no comment, and stays. The file and the topology are then the same as if an operator had added that line to one
node, which must stay. Deleting every unmarked line could remove such a node's `log_archive_directory` or `tls_` settings. So `fleet reload` lists those lines (`cli/upgraded_fleet_keeps_removed_setting`).

## Tests

The reproduction.

Open, and expected to fail: `cli/fleet_reload_keeps_removed_setting_of_0_2_0` requires the removal of such a line.
