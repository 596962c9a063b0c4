# A primary that used up its CPU handed over

## Found by

An independent model tester (limits).

## Symptom

With a quota of 15% on every node, saturating payments caused a handover after 15 s, which aborted a transaction of 200 MB, also with rows of 400 KB.

## Cause

`HandoverPolicy` counted the throttled time as a delay of the machine. Only the primary has the load.

## Fix

While the process uses three quarters of its cores or quota, the evidence is limited to the time since both a log write and a round trip were last fast. A slow or hung disk has no fast sample, so its handover is as early as before. A replica with twice the cores is exempt. See [the decision](../decisions/load-or-fault.md).

## Failed attempts

That limit alone [hid a disk that stalls repeatedly](bug-busy-primary-keeps-role-on-stalling-disk.md).

## Cost

A fault that delays only some round trips, such as a lossy link, causes no handover while the CPU is saturated. Load from other processes in the same control group still counts as a fault.

## Tests

`busy_primary_aborts_large_transaction.py`, `HandoverTest.SaturatedCpu*`, and the simulator with the planted bugs `handover_ignores_own_load` and `own_load_hides_slow_disk`.
