# SIGKILL during `fleet start --create` prevents its repetition

## Found by

An independent model tester.

## Symptom

The repetition reports that the directory of the node is not empty.

## Cause

The files are created in the final directory, and `tallydb.toml` is not the first.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`storage/sigkill_interrupts_fleet_creation`, marked `open`.
