# A rebuilding node cannot return to release 0.1.0

## Found by

An independent model tester (recovery).

## Symptom

Before `upgrade finalize`, a damaged node that is behind the purge point discards its engine. Release 0.1.0 cannot start on it.

## Cause

`PipelineSupervisor::PrepareForSeed` keeps the engine for 0.1.0 only if it is intact.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recovery/rebuilding_node_cannot_return_to_old_release`, marked `open`.
