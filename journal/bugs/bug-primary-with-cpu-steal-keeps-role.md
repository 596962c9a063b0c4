# A primary with high CPU steal kept its role

## Found by

[The runs on separate machines](../measurements/separate-machines-0.5.0.md).

## Symptom

With 20% steal or more, a primary stayed seconds behind 40,000 commits/s, although a replica had a healthy host.

## Cause

Short slices of steal lower the capacity, but hardly delay a sync or a round trip.

## Fix

Each node reads the steal of its cores from `/proc/stat`. A primary that loses 15% for 30 s hands over to a voter that loses under a third as much of its runnable time. Steal that follows the role gets the hold-down. See [the decision](../decisions/load-or-fault.md).

## Failed attempts

None.

## Cost

New peer fields in group format 5. It has not run on real hosts: a guest cannot cause steal, so the reproduction stops the process with signals and supplies the counters. A replica's many short wakeups can overstate its steal, which then prevents the handover.

## Tests

`primary_with_cpu_steal_keeps_role.py`, `HandoverTest.CpuSteal*`.
