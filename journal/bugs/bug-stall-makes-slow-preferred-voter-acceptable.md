# A short stall of the other disks caused a handover to a slow preferred voter

## Found by

The full test run, in which `test_preferred_voter_with_slow_disk_gets_no_handover` failed once. The nodes' logs were deleted before anyone read them, so the cause of that run is inferred.

## Symptom

The primary stepped down for a preferred voter whose disk needs 500 ms for a sync. That voter was too slow to be elected, so commits paused for nothing.

## Cause

A candidate is acceptable up to four times the lowest delay of any voter, and that delay was the current one, in three polls. The test's two healthy nodes share a disk with all other tests.
24 reruns passed. With a delay on those two disks, the handover appeared at 150 and 300 ms, and not at 0, 60 or 100 ms, which matches the factor of four.

## Fix

For 10 s after the primary was last fast, the lowest delay counts as at most `max_primary_delay_ms`. The failed test is unchanged.

**Still open:** that limit is four times `max_primary_delay_ms`, so a stall still qualifies a voter with 50 to 200 ms. An independent model tester found this (`replication/stall_hands_over_to_moderately_slow_preferred_voter`).
A limit of 50 ms would exclude forever a preferred voter that is only a little farther away than the primary. Keeping the lowest delay of the last 10 s is untried.

## Cost

If all voters become slower than 200 ms, a handover to a preferred one waits up to 10 s longer.

## Tests

`ShortStallOfOtherVotersDoesNotMakeSlowReplicaAcceptable` and `test_short_stall_of_other_disks_causes_no_handover_to_slow_preferred_voter`. Both fail without the fix.
