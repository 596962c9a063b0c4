# A copy never followed the failover of a hung source

## Found by

An independent model tester (migration).

## Symptom

The state stayed `copying`, without progress or an error.

## Cause

The copy's queries have no timeout, and nothing read the stream's error meanwhile.

## Fix

A round ends if the stream has failed and no worker has received a row for 5 s. The stream's error alone would also end a healthy copy of a whole table, which cannot resume.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`copy_hangs_on_paused_source_primary.py`.
