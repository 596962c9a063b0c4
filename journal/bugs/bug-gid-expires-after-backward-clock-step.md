# A decided gid expired before the clock had reached its decision

## Found by

An independent model tester (core).

## Symptom

After a backward step of an hour, a repeated `COMMIT PREPARED` failed with 42704 once the retention had passed in uptime. `sql-sessions.md` promises the gid until the time of its decision.

## Cause

The condition went when reconciliation stopped comparing clocks, and the promise stayed.

## Fix

The sweep skips an expired gid whose decision is in the future. The row of the expiry index has that time from group format 5. Format 4 stores 0 there, so its outcomes expire by uptime alone.

## Failed attempts

The condition alone had no effect, because of that 0.

## Cost

Outcomes from a clock that was ahead stay until their time, and each sweep reads them. The index rows have the same size, but compress less; not measured.

## Tests

`transactions/decided_gid_expires_after_backward_clock_step`, and `TwoPhaseTest.ExpiryIndexHasDecisionTimeOnlyFromFormat5`.
