# One cancel request failed a block and its exception handler

## Found by

An independent model tester (limits), before the release.

## Symptom

`runtime/caught_cancellation_is_raised_again`: the first statement of `EXCEPTION WHEN query_canceled` failed with 57014.

## Cause

`PollInterrupts` leaves a cancellation pending, because its caller can discard the error. The `InterruptScope` of a DDL statement also retained an
error that a called function had caught.

## Fix

`RunSubtransaction` consumes the cancellation that its body returns, and runs the body outside the scope of its caller.

## Failed attempts

None.

## Cost

Not measured.

## Tests

That reproduction, and `test_caught_cancellation_is_not_raised_again` in `tests/clients/test_limit_exemptions.py`.
