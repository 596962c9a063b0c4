# A nested `SET CONSTRAINTS` runs the events of the outer statement

## Found by

An independent model tester (cascades).

## Symptom

A deferred trigger runs `SET CONSTRAINTS`. The later immediate events then fire inside that trigger, before its remaining writes. A constraint trigger can miss a violation, which commits.

## Cause

The nested `DeferredEvents::RunEvents` does not exclude the events that the outer call has selected.

## Fix

`RunEvents` moves its selected events to a batch, which a nested call does not select. DDL still counts them as pending. `SET CONSTRAINTS ... DEFERRED` runs no event.

## Failed attempts

None.

## Cost

None.

## Tests

`triggers/nested_set_constraints_runs_outer_events`.
