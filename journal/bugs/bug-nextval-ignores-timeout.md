# `nextval` ignored timeouts and cancel requests while it reserved a range

## Found by

A review of the code, confirmed on a group whose replicas had hung disks.

## Symptom

With `statement_timeout` at 200 ms, or after a cancel request, `nextval` waited for 5 s, until the primary stepped down and closed the connection with 08006.
`pg_sleep` ended in time with 57014.

## Cause

A range is committed on an internal connection, which has neither the deadline nor the interrupts of the statement.

## Fix

The statement's own waiter waits for the commit. The wait for another call's reservation has the statement's deadline, and tests for a cancel request
after 250 ms, and then at [doubling intervals](bug-nextval-starves-in-lock-queue.md).

## Failed attempts

None.

## Cost

An interrupted reservation still commits, and its values are never issued. A call that has waited for 250 ms joins the end of the lock's queue again.
`setval` still waits like a `COMMIT`, because an error would not undo it. So do the reservations of object identifiers in DDL.

## Tests

`record/nextval_ignores_timeout`.
