# The runbook could not combine three survivors

## Found by

An independent model tester (operator's tools).

## Symptom

Three of six voters held every commit between them, but the new group had 1 of 10 payments.

## Cause

`--append-log` took one directory, and the log of a replaced log-only voter started after the end of the full survivor's.

## Fix

The option repeats. The logs are appended from the oldest to the newest, with the archive before each.

## Cost

None.

## Tests

`backup/lost_majority_runbook_cannot_combine_three_logs`.
