# `promote` reports that the former primary has won

## Found by

The one-hour variant of `test_prepares_outlive_the_log`, in its 74th switchover, on an overloaded machine.

## Symptom

`promote` exits with 1 and "node A won the election instead of node B". B is the primary, and A is the node that has just stepped down.

## Cause

A status report took its role from the transaction manager and its epoch from the commit node. The transaction manager learns of a step-down from
another thread, so the former primary could report itself as the primary of its successor's epoch.

## Fix

`CollectNodeReport` reports a primary only if the commit node has that role in the reported epoch.

## Failed attempts

The logs first suggested a crash of the new primary, but that was the test's teardown. The first reproduction paused the threads while they
applied an entry, which only delayed the switchover.

## Cost

One comparison in each status report. A node of an earlier release can still send the wrong report during an upgrade.

## Tests

`consensus/promote_reports_former_primary` pauses the notifying threads. It failed in 4 of 4 runs without the fix, and passed in 4 of 4 with it.
