# A restarted receiver discarded its partial seed after 10 s

## Found by

An independent model tester (runtime).

## Symptom

`runtime/restarted_receiver_discards_partial_seed`.

## Cause

The wait for the donor depended on a progress counter that a restart lost.

## Fix

After a restart, it is computed from the sizes of the copied files.

## Failed attempts

None.

## Cost

If the donor is gone, the seed starts up to five minutes later, as documented.

## Tests

The reproduction, and `RebuildTest.RestartedReceiverWaitsForItsDonorForHalfTheCopyDuration`.
