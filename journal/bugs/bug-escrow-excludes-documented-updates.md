# Escrow excludes updates that release 0.2.0 documented as commutative

## Found by

An independent model tester (review of the access and lock fixes).

## Symptom

The manual gained exceptions that release 0.2.0 did not list. Each has an open reproduction in `record/`:

| Reproduction | In 0.2.0 |
|---|---|
| `domain_increment_locks_exclusively`, `bound_under_policy_locks_exclusively`, `policy_with_subquery_locks_exclusively`, `debit_under_policy_ignores_open_credit` | Fails too |
| `large_scale_increment_locks_exclusively`, `assignment_to_large_row_locks_exclusively` | Passes |

## Cause

The planner does not analyze domain constraints, subqueries, or a bound that can fail behind a security barrier. The limits on scale and row growth keep a
commit within one log record. An update through a partitioned table or a security barrier finds its rows in a snapshot.

## Fix

Not fixed. The limits stay, because a prepared transaction that cannot commit is worse than a wait.

## Failed attempts

None.

## Cost

None.

## Tests

The six reproductions.
