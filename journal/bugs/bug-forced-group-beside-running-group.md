# force-new-group founded a second group beside a primary

## Found by

An independent model tester (operator's tools).

## Symptom

On a node that had missed a key rotation, the command exited with 0, and two primaries accepted writes.

## Cause

A refused handshake counted as a lost node.

## Fix

The command refuses if a node with other credentials answers at a member's address. Reading the group id from its certificate would not suffice: a group that another survivor has founded has another id.
It also refuses if an archive advances or gets a new confirmation from a primary, which shows a group behind a partition, or if it has another node's fork record. `--accept-running-group` overrides all three.

## Cost

It waits 1.5 s and one archive interval if other nodes have written to a readable archive.

## Tests

`backup/force_new_group_ignores_group_with_rotated_key`, `test_isolated_node_sees_the_primary_in_the_archive`, `test_forced_group_has_the_commits_of_the_archive`.
