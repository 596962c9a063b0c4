# Escrow excluded updates that release 0.2.0 documented as commutative

## Found by

An independent model tester (review of the access and lock fixes).

## Symptom

Five forms of an increment waited for a prepared one: on a domain, with `balance - $1 >= 0` under row security, under a policy with a
subquery, with a short assignment to a row above 3 KiB, and with a scale above 36. The last two did not wait in 0.2.0.

## Cause

The planner did not analyze domain constraints, subqueries, or the `CASE` with which row security guards a condition that can fail. The limits on scale
and row growth keep a commit within one log record, and were coarser than that needs.

## Fix

| Form | Fix | Why it is safe |
|---|---|---|
| Domain | The constraints in the assignment's conversion become bounds, at every level of nested domains | A validating `ALTER DOMAIN` locks the table, and so waits for its holders. A `NOT VALID` constraint bounds the later reservations, which are tested against the earlier deltas |
| Guarded bound | `CASE WHEN policy THEN bound END` is analyzed as a conjunction | Only the guarded form is evaluated, and only on a row that the snapshot's scan has passed |
| Subquery | A policy, check option or barrier view can have one that reads no assigned column | It reads the statement's snapshot under either lock, like a `STABLE` function, which was already allowed |
| Large row | A row of any size can grow by 3 KiB while it has holders | See below |
| Scale | A sum with a scale above 36 counts as an assigned value of its largest size | It shares the 3 KiB. Release 0.4.0 would not count a prepared one, so it needs format 5 |

The former rule, that a row above 3 KiB cannot grow, was needed only because a new primary does not know the earlier growth. It now applies only beside a restored
prepare, and derives its limit from that prepare's number of rows: 24 MiB divided by it, and at least 6 KiB. The worst case of a commit is unchanged.

A second bug was beside the last one: a stored zero with a large scale has a few bytes, and `+ 1` enlarged it without being counted. The count now uses the larger of the stored scale and the delta's.

These still take the exclusive lock: a subquery in the statement's own `WHERE` clause, which PostgreSQL can recheck as a join; a subquery as the limit of a bound; and a scale
above 255, which the stored reservation cannot express.

`debit_under_policy_ignores_open_credit` shows documented behavior: an update that finds its rows in a snapshot applies its `WHERE` clause to the committed balance.

## Failed attempts

Two designs for large rows were rejected without being built. A fixed allowance for each column adds to the 6 KiB that a small row can reach, so 16,384 rows could exceed the 128 MiB of a record.
Storing each row's size in the reservation changes the format, and helps no prepare of 0.4.0.

## Cost

Each reservation decodes its incremented columns once more, for their scale. 200,000 reservations took 1.0 to 1.2 s before and 1.0 to 1.3 s after, in three alternating runs on a loaded machine. An increment of a column with a stored scale above about 6,000 now takes the exclusive lock.

## Tests

The five reproductions `*_locks_exclusively`, `transactions/escrow_keeps_domains_and_policies`, `publishing/previous_release_decides_domain_reservation`, `GrowthOfARowStaysBoundedAcrossPromotions`, `SumsWithALargeScaleCountAsGrowth`, and the
differential tests of escrow and of increments. `test_reserved_row_has_growth_limit` and one case of `checked_commutative_update_locks_exclusively` required the needless waits; they now test the new limits.
