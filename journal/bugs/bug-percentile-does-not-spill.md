# A percentile fails instead of spilling

## Found by

An independent model tester (queries).

## Symptom

The median of 31 million amounts fails with 54000.

## Cause

`AccumulateSorted` copies every input into one state value, which is limited to 256 MiB. `percentile_disc` and `mode` use it too.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`queries/percentile_fails_instead_of_spilling`, marked `open`.
