# Sync points instead of clocks in `fleet reconcile`

## Problem

`--after-restore` rolls back a payment for which no group has a commit. Outcomes expire, so it must first show that no *deleted* commit belongs to the
payment. Release 0.3.0 compared wall clocks and uptimes of different groups, with margins, after about ten patches. Two reproductions still rolled back half
of a committed payment (`clock_step_equal_to_outage_hides_commit`, `unfinalized_group_hides_expired_commit`), and the margins refused two safe payments
(`half_retention_blocks_reconciliation`, `late_group_start_blocks_reconciliation`). Groups exchange no messages, so only a fleet command can order their events.

## Options

| Option | Result |
|---|---|
| More clock rules | A clock step and an outage of the same length leave the same rows as no fault. Rejected |
| Delete an outcome only when a fleet command permits it | A group cannot know that it belongs to a fleet, and would grow without limit. Rejected |
| A counter that a command raises to n+1 once all groups have n, stored in each prepare and outcome | Not built. Equal numbers prove an order only if one command raised both. A new or restored group, or one that a topology omitted, must be levelled before its first decision, and nothing can enforce that. The model's `point_ids_are_ignored` shows the kind of counterexample. It also changes two row formats |
| **A random id, logged in two steps** | Chosen. A group that lacks the id proves nothing, so a restore, a new group or a partial topology can only cause a refusal |

The command logs the *start* in every group, and after all acknowledgments the *confirmation*. For a prepare in A and a commit in B:
start in B, confirmation in A, prepare in A, commit in B. So if B still has the start, and starts expire before later outcomes, B has the commit too.

Neither prepares nor outcomes changed. The transaction id of a prepare already orders it within its group, and the uptime of an outcome does the same. Two details
were needed: a prepare takes a new id instead of one from its connection's block, and a new primary resumes its uptime at the newest sync point at least.
Deleted: all clock rules, `prepare_uptimes` (a scan of all prepares per minute), and the monotonic correction of decision times.

## Model

`tests/models/fleet_sync_point.cc` finds no violation in 4,658,891 states, with failovers, returns to a backup and topologies that omit a group. Each of nine
variants without one rule has a counterexample. All ten take 8 s.

## What is decided

Release 0.2.0 promised a decision for every payment younger than the retention. Three cases need no sync point at all, and two of them were refused before at
a high age: a visible commit, a visible rollback by the coordinator, and a gid that is still prepared in each group that has deleted a commit. Only deleted
*commits* count; release 0.3.0 also counted rollbacks.

One case stays undecided. Take two runs without any fleet command:

1. A and B prepare `p`. B commits it and deletes the outcome.
2. B commits another payment and deletes the outcome. A prepares `p`, and the coordinator fails.

With a suitable clock error and outage, both leave the same rows. `p` must commit in the first and roll back in the second, so the command reports it.
The manual of 0.2.0 already asked for `fleet reconcile` from a timer, which now prevents this case.

`--maximum-age-seconds` remains as a filter without a default. It can only prevent a decision.
