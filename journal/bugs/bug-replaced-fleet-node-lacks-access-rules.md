# A node that `fleet start` replaces has no access rules

## Found by

An independent model tester (access).

## Symptom

It accepted logins that `hba_file` rejected on the others, and lacked `audit_role` and `revoked_readers`.

## Cause

Only `init --join` wrote the marker that makes a node copy the group's settings, and it did so after the configuration.

## Fix

`CreateNodeDirectory` writes the marker for every joining node, before the configuration. `fleet start` does not wait for such a node while no member answers.

## Cost

A new node opens its ports only after a member has answered.

## Tests

`access/replaced_fleet_node_lacks_access_rules`.
