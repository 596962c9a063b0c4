# An exception handler fails with the timeout that it has caught

## Found by

An independent model tester (review of the limit fixes).

## Symptom

`runtime/caught_timeout_is_raised_again`: after `statement_timeout`, the handler of `EXCEPTION WHEN query_canceled` failed with 57014.

## Cause

The expired deadline stayed in effect. PostgreSQL raises a timeout once.

## Fix

A handler that matches 57014 removes an expired deadline from the session and its running statements. A deadline in the future stays.

## Failed attempts

None.

## Cost

As in PostgreSQL, the rest of a statement that has caught its timeout has no time limit. Speed not measured.

## Tests

The reproduction, and `test_caught_timeout_is_not_raised_again` in `tests/clients/test_limit_exemptions.py`.
