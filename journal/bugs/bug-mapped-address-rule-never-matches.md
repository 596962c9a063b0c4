# An access rule with the reported address of a client never matches

## Found by

An independent model tester (access).

## Symptom

On `[::]`, the audit log named a client `::ffff:127.0.0.1`. A `reject` rule with that address was accepted, and had no effect.

## Cause

Only the matching of rules converted the client's address to IPv4.

## Fix

The address is converted once, where it becomes text. A rule with a mapped address is refused. Converting the rule was rejected: a `trust` line that had never matched would have admitted clients after an upgrade.

## Cost

A node with such a rule does not start until it is corrected.

## Tests

`access/mapped_address_rule_never_matches`.
