# force-new-group refused a current survivor because of an abandoned history

## Found by

An independent model tester (restores and forced groups).

## Symptom

After a return to a volume snapshot, the repository that was moved aside counted as later, because it had more elections.

## Cause

Epochs were compared across histories.

## Fix

A higher epoch does not count in a repository that has a divergence record, or that differs from the survivor at an applied entry. Times still do.

## Tests

`backup/force_new_group_refuses_for_abandoned_history`.
