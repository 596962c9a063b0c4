# A dead voter blocked the seed of a damaged node without space

## Found by

Recorded as a cost in [seeding.md](../decisions/seeding.md); reproduced by a unit test.

## Symptom

Of four voters, one was down, and one had a damaged engine on a volume that cannot hold two. It was not repaired, although two intact voters ran.

## Cause

Every other voter had to permit the discard, because a silent one can have discarded its own engine.

## Fix

Silent voters are ignored if no voter refuses, and two report an engine without known damage that has caught up. A voter with the intent to discard refuses,
so the two that answer the last of several requests keep their engines.

Three voters with one down still wait: the discard would leave one engine, which can have undetected damage in rows that the discarded one holds.
The operator decides that by removing or replacing the dead voter.

## Failed attempts

None.

## Cost

Four voters can have two engines instead of three, if the silent voter is rebuilding too. The response of one call has one more byte; a voter of release 0.2.0 does not count as intact.

## Tests

`EngineDiscardTest.StoppedVoterBlocksTheDiscardUnlessTwoIntactEnginesRemain`. `RebuildTest.NodesWithoutSpaceDiscardTheirDamagedEnginesOneAtATime` is unchanged.
