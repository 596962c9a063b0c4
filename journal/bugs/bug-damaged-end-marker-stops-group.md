# One damaged byte in the end marker stopped a group

## Found by

The simulator: seed 94152 of 100,000, at commit 9a47174.

## Symptom

Of four voters, one was stopped and one had an inverted bit in `log/end_marker`, beside intact segments. The group never elected a primary.
An only voter with that damage refused to start.

## Cause

The marker was the only record of the log's end, in one sector. Without it a voter must wait for a primary of the others, or for the operator.

Most such seeds passed, because the simulated operator created `no-disk-was-restored`. In this one the damaged node had been founded as a
non-voter and promoted later, and the operator inspected only the founding voters.

## Fix

The same write and sync now store the marker in nine sectors, which span two 4 KiB blocks. Recovery reads the first copy, or else the last.
All are synced before an acknowledgement, so each bounds the acknowledged positions. A start or a scrub restores the others, and `verify` reports them.

If the file is missing, or both blocks are damaged, the wait cannot be avoided. Let P be stopped, B have no marker, and B, C and D hold entries up to *n*:

| Run | History |
|---|---|
| 1 | *n* is the last entry that P wrote |
| 2 | P, B and C committed *n* + 1 while D lagged. The sectors of B's last batch then read as zeros, and C returned to an older disk |

B, C and D have identical disks in both runs, and an election in run 2 loses the commit.

## Failed attempts

Two copies with zeros between them left 3,584 bytes without a checksum, in which `verify` found no damage.

## Cost

Each log write stores 4,608 instead of 512 bytes for the marker, with the same number of calls and syncs. Speed was not measured.
No release has written the shorter file.

## Tests

`LogTest.EndMarkerSurvivesTheLossOfEitherBlock`, `RebuildTest.CommitsWithOneStoppedVoterAndOneDamagedEndMarker`.

Changed tests: the simulator's operator no longer intervenes after one damaged byte of the marker. Half of those faults now damage every copy, as do
all beside an old disk, and only then does it intervene. It inspects the current voters instead of the founding ones.
