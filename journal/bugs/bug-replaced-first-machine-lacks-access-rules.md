# A replaced first machine joins without the access rules

## Found by

An independent model tester (access).

## Symptom

After `fleet start --create` on a new first machine, its node accepted a role that the other nodes reject. Later replacements copied from it.

## Cause

A node that can found the group copied no settings. It cannot wait for them, because the other founding nodes wait for its own.

## Fix

The first fix asked the other machines once, and missed paused members. Now that node waits like any other, and a waiting node answers a probe on its peer port. The node stops waiting when a member
has sent the settings, or when every other node has answered the probe, which shows that no group exists.

## Cost

The first node answers no status request until all nodes of its group run.

## Tests

`access/replaced_first_machine_lacks_access_rules`, `access/replaced_first_machine_of_paused_group_lacks_access_rules`.
