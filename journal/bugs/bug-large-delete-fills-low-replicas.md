# A large `DELETE` filled the volumes of replicas that were low on space

- **Found by:** an independent model tester (core).
- **Symptom:** Two of four voters had 90 MiB free, and the primary had space. A `DELETE` of 500,000 indexed rows gave both ENOSPC. After retries, one had no byte left for its recovery.
- **Cause:** [The allowance for deletions](bug-batched-delete-on-low-space.md) covered only the primary's own volume. A replica reported its critical level at its next periodic check.
- **Partial fix:** The log writer raises the level to critical as soon as the bytes logged since the last check exceed that allowance. The next response reports it, and the primary refuses the remaining chunks with 53100.
- **Cost:** One comparison per log write. A fast `DELETE` can fail for half a second although the replicas have a quarter of the setting.
- **Test:** `PipelineTest.DeletionsBetweenTwoSpaceChecksLeaveSpaceOnTheReplicasOfTheMajority`.

**Still open:** each check renews the allowance from the measured space, which omits the staged files that remain to be built, and chunks stay in flight until the report arrives.
Without the fix, each replica stopped 23 times in eight attempts of the `DELETE`.

| Free space of the replicas | Result with the fix |
|---|---|
| 70 and 110 MiB | Refused with 53100, and no node stops |
| 90 MiB | The same in one run. In another, one node stops once, in a staged file, and recovers |
| 120 MiB | The nodes stop two and five times, in staged and table files. Both nodes recover by themselves, and `TRUNCATE` frees the space |
| 130 MiB | Commits, and leaves 2 MiB |

Pausing the early build was rejected without a run: more chunks would then be accepted, and their commit needs those files. The check would have to subtract the unbuilt bytes of each large write, which the stager does not track.
There was no time for that before the release. Reproduction: `storage/large_delete_fills_low_replicas`.
