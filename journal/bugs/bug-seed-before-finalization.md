# A seed before `upgrade finalize` repeated forever or stopped the group

## Found by

Recorded in [seeding.md](../decisions/seeding.md) after a simulator seed; reproduced by unit tests.

## Symptom

In a group of format 1, as during an upgrade from 0.1.0:

1. A copy that outlasted the primary's `log_retention_size_mb` ended behind the purge point, and so did every later one.
2. If the primary of three voters failed during the seed of a second, the third was never elected.

## Cause

In that format the receiver stores no log, because 0.1.0 cannot open a node without an engine. Recovery then took a seed that was ahead of its log for a loss of
entries with an unknown end, which one voter cannot repair.

## Fix

1. If the log could not continue a seed, the next one stores the log, as that of a damaged node does in this format.
2. The installation records the seed's position as the bound of the loss. The replaced log lacked that committed position, and so every later commit.
   Any voter that has reached it can be the donor.

## Failed attempts

None.

## Cost

The first copy is wasted, and so is one more if the node restarts between the two. During the second, that node cannot return to release 0.1.0.

## Tests

`SeedFormatTest.FinishesAlthoughTheCopyOutlastsTheLogSizeLimit` and `KeepsVotingIfThePrimaryFailsWhileTheSeedIsAheadOfTheLog`, which ran only in the latest format before.
