# `rotate-key` on a removed node names a file with the old key

## Found by

An independent model tester (operator).

## Symptom

The command exited with 0, and deleted the only copy of the new key outside the members.

## Cause

The node writes its own file, but only members get the steps.

## Fix

The command refuses a directory that is not a member's.

## Cost

None.

## Tests

`access/rotation_on_replaced_node_names_old_key`.
