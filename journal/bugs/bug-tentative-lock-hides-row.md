# A lock that was about to be undone made other requests skip the row

## Found by

An independent model tester (transactions).

## Symptom

`FOR UPDATE SKIP LOCKED` missed a row beside `INSERT ... ON CONFLICT DO NOTHING`:
`transactions/duplicate_insert_makes_skip_locked_miss_row`.

## Cause

An insertion locks its key before it knows that the key is absent. A direct lock with a filter, and a reservation, also lock before they
test the row.

## Fix

These locks are tentative (`LockTransitions`): a request that cannot wait awaits the result of the test.

The same review found deadlock edges that outlived their wait: those of a granted probe and of a decided reservation, until their fiber
resumed. They now end at the grant. No false 40P01 was reproduced.

## Failed attempts

A model tester of the first fix found that its waits ignored `lock_timeout` (`lockcheck/transition_wait_ignores_lock_timeout`), and that it omitted
direct locks above READ COMMITTED (`lockcheck/old_snapshot_makes_skip_locked_miss_row`). Both are fixed.

Refusing the lock only for a cached row would leave the window for every uncached one.

## Cost

Two atomic stores for each such lock. `NOWAIT` can wait for one disk read of another session. Speed: not measured.

## Tests

The reproduction, `tests/isolation/test_locking_reads.py`, and the simulator's visibility scenario.
