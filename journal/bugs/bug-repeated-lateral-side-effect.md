# A lateral call ran once for each row of a later item

## Found by

An independent model tester (queries).

## Symptom

Five payments got ten one-sided entries: `queries/lateral_function_runs_for_each_posting`. A claim of one payout for each merchant took all:
`queries/lateral_locking_subquery_claims_whole_queue`.

## Cause

The join order followed only the cost.

## Fix

`LateralOrder` puts the inputs that repeated these runs after the item; see [the final fix](bug-lateral-result-reuse.md).

## Failed attempts

Keeping the item at its written position ran it for rows that later joins reject, and for each row of an indirectly joined target.

## Cost

That of the final fix.

## Tests

`lateral_side_effects.sql`, and the two reproductions.
