# The delay before a handover to a preferred voter restarts on each node

## Found by

An independent model tester (record).

## Symptom

The delays are 10, 10 and 10 election timeouts instead of 10, 20 and 40: `history/preferred_primary_delay_restarts_on_each_node`.

## Cause

Only the node that made an attempt counted it.

## Fix

It sends the count to every member with the call `record_preferred_handover`. An earlier release refuses the call, and counts as
before. A member that restarts counts from zero until the next attempt of another node.

## Failed attempts

None.

## Cost

None.

## Tests

`test_delay_before_preferred_handover_doubles_on_another_node`, and the reproduction.
