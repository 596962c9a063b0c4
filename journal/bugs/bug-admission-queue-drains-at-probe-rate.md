# The admission queue started ten payments a second

## Found by

An independent model tester (memory).

## Symptom

Beside 2,500 waiters, 100 to 200 of 800 payments to unlocked rows got 55P03. Release 0.4.0 committed all within 0.1 s.

## Cause

A returned probe token went to a counter that only a new arrival read.

## Fix

The token passes to the newest queued statement. Payments with other arguments than the waiters are no longer queued at all.

## Tests

`resources/admission_queue_starts_ten_payments_per_second`.
