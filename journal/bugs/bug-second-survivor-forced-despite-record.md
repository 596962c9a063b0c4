# A second survivor was forced despite the record of the first

## Found by

An independent model tester (restores and forced groups).

## Symptom

A paused survivor archived one old commit after the first had been forced. `force-new-group` on it then exited with 0. Reading the fix showed that a copy of the forced node was accepted too.

## Cause

Any entry with a higher index voided the record, and a node ignored the record with its own id.

## Fix

The entry must also be later than the fork's time. A record with the node's own id counts once the new group has written to its archive; before that, it can be from an interrupted run.

## Tests

`backup/second_survivor_is_forced_despite_record`, `test_copy_of_a_forced_node_is_refused`.
