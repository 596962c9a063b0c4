# `nextval` starves in a long queue of its sequence's lock

## Found by

An independent model tester (core).

## Symptom

With syncs of 10 ms and 60 clients that repeat `setval`, one `nextval` reached its timeout of 10 s; it had needed 0.5 s before. With 60 clients that
only call `nextval` of a sequence with `MAXVALUE 99 CYCLE`, the longest call lasted as long as the load, 12 s instead of 2 s.

## Cause

The fix in `bug-nextval-ignores-timeout.md`: to test for a cancel request, `AcquireCounterLock` ends its wait every 250 ms and joins the end of the queue again.

## Fix

The interval doubles after each poll, so it eventually exceeds the wait of the queue.

## Failed attempts

None.

## Cost

A call behind a queue of over 250 ms can wait about three times as long as that queue needs. It notices a cancel request within about the time that it has already waited.

## Tests

`record/nextval_starves_in_lock_queue`.
