# `force-new-group` did not report the loss of a refused survivor

## Found by

An independent model tester (repair and membership).

## Symptom

A voter discarded its damaged log with permission, and two other voters were lost before they had repaired it. `force-new-group` printed only the end of
the truncated log, so the runbook selected a lagging survivor, and no command reported the lost commits.

## Cause

The command printed the stored bound of the loss only after `ReadSurvivorState`, which refuses a node whose engine is ahead of its log.

## Fix

`ReadSurvivorLoss` does not need the engine, and its result is printed before any refusal. The commits themselves are still lost: all three of their
copies in logs are gone. The runbook says to keep the directory, whose engine can hold their rows.

## Failed attempts

None.

## Cost

None.

## Tests

`consensus/refused_survivor_hides_lost_position`.
