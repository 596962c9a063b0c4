# A direct lock applied a deletion that the connection had already seen

## Found by

An independent model tester (transactions).

## Symptom

`UPDATE 0` for a replaced row that the previous statement had read: `transactions/update_skips_row_that_previous_select_returned`.

## Cause

A view is available before `PublicationQueue` learns of it, and `GetNewestKnownPosition` used that queue's index.

## Fix

`PrimaryState::GetVisibleIndex` also covers every view that any connection has taken. A value for each connection would not cover a client
that reads on one connection and writes on another.

## Failed attempts

None.

## Cost

One more atomic load for each lock. Speed: not measured.

## Tests

The reproduction, and the simulator's visibility scenario.
