# Logins starved after a failover

## Found by

An independent model tester (limits).

## Symptom

A saturated SQL thread started 12 logins a second, and a superuser could not log in.

## Cause

Each batch of four connections waited at the end of the low-priority queue, which holds a transaction of every session.

## Fix

A batch starts at its turn in that queue or after 5 ms, whichever is earlier.

## Cost

While logins are pending, up to 800 a second take CPU time from the sessions of each SQL thread.

## Tests

`resources/logins_starve_after_failover`.
