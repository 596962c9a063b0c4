# A discarded error committed half of a function

## Found by

An independent model tester (followup).

## Symptom

One `SELECT` committed the credit of a `SECURITY DEFINER` transfer without its debit: `followup/hash_build_commits_half_of_failed_function`,
`followup/escrow_update_commits_half_of_failed_function`.

## Cause

Four sites evaluate an expression early and discard its error: the adaptive hash build, the escrow writer, the early computation of an
updated row, and the return to a cached plan. They took `STABLE` for "no side effect", but a `STABLE` routine can call a volatile one. The
hash build also discarded a cancellation.

## Fix

A session counts volatile calls at every nesting level, so an `Evaluator` knows the side effects of its routines.
`Evaluator::RunSpeculatively` discards an error only if it is no interrupt and no side effect has preceded it, and the same flag prevents a
change of plan. As an assertion, a transaction cannot commit after an error has left a volatile routine, unless a rollback has undone that
call.

## Failed attempts

A savepoint around each speculative call was written and dropped: it advances the operation number, which would prevent every later change
of plan.

## Cost

A `STABLE` function that has a side effect and then fails now fails its statement, even for a row that another plan would not read. Speed:
not measured.

## Tests

`tallydb_discarded_errors.sql`, and the two reproductions.
