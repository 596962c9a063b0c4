# SET CONSTRAINTS skips the checks that a trigger defers

## Found by

An independent model tester (write path).

## Symptom

`SET CONSTRAINTS ALL IMMEDIATE` succeeds beside a violated foreign key if an earlier deferred trigger runs `SET CONSTRAINTS ALL DEFERRED`. PostgreSQL gives 23503. The remaining events run at `COMMIT`.

## Cause

`DeferredChecks::RunEvents` reads the mode again for each event, instead of selecting the events before it runs the first.

## Fix

`DeferredEvents::RunEvents` selects among all queued events before it runs the first, and selects again for the events that those add.

## Failed attempts

None.

## Cost

None.

## Tests

`triggers/set_constraints_skips_checks_that_trigger_defers`.
