# A refused switchover fails commits

## Found by

An independent model tester (consensus).

## Symptom

Every commit loses its connection until `promote` is refused: `consensus/refused_promote_fails_commits`.

## Cause

`Switchover` paused the sequencer, which fails records, however far the successor lagged, and could still refuse afterwards.

## Fix

New writers are throttled until the successor holds the whole log, or has stored a round of entries in a quarter of an election
timeout. Only then does the sequencer pause, and after that the primary always steps down.

## Failed attempts

Comparing the successor with Raft's last entry missed the records that were still in the sequencer.

## Cost

New writers can wait for the 3 s of a refused `promote`. If the successor fails during the pause, the group elects another node.

## Tests

`AdministrationTest.RefusedSwitchoverToASlowNodeFailsNoRecord`, and the reproduction.
