# A replaced first machine joins without the access rules

## Found by

An independent model tester (access).

## Symptom

After `fleet start --create` on a new first machine, its node accepted a role that the other nodes reject. Later replacements copied from it.

## Cause

A node that can found the group copied no settings. It cannot wait for them, because the other founding nodes wait for its own.

## Fix

The command asks the other machines once, before it starts that node. If none answers then, the node still joins later without the rules; that case is open.

## Cost

A founding waits for the timeout of each machine that drops packets.

## Tests

`access/replaced_first_machine_lacks_access_rules`; `access/replaced_first_machine_of_paused_group_lacks_access_rules` is an expected failure.
