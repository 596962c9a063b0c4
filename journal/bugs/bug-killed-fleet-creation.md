# SIGKILL during `fleet start --create` prevents its repetition

## Found by

An independent model tester.

## Symptom

The repetition reports that the directory of the node is not empty.

## Cause

The files are created in the final directory, and `tallydb.toml` is not the first.

## Fix

The creation first syncs the file `creation-incomplete`, and removes it after `tallydb.toml`, as does each start of a server. A repetition that finds it without `tallydb.toml` deletes the node's files.

## Failed attempts

A temporary directory and a rename were rejected: the directory can be a mount point.

## Cost

None.

## Tests

`storage/sigkill_interrupts_fleet_creation`.
