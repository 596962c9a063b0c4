# A third slow primary kept its role

## Found by

The cost of [an earlier fix](bug-slow-successor-keeps-role.md).

## Symptom

The third primary in a row whose syncs took 300 ms kept the role for ten minutes, beside fast replicas.

## Cause

`HandoverPolicy` inferred from two handovers that the load causes the delay.

## Fix

The hold-down does not apply to a delay in the disk while the process transfers under 1 MiB/s and has spare CPU time.

## Failed attempts

None.

## Cost

With more traffic, or with the delay in the network, the hold-down remains: the load can then be the cause, and endless handovers would be worse.

## Tests

`third_slow_primary_keeps_role.py`, `HandoverTest.ThirdSlowPrimaryHandsOverIfItHardlyUsesItsDisk`, and the simulator with the planted bug `hold_down_ignores_idle_disk`.

Open, and expected to fail: `replication/third_slow_primary_with_disk_traffic_keeps_role` writes 1.6 MB/s. The form with a slow link has no test.
