# A seed discarded an engine that only log-only voters could continue

## Found by

The review of the fix of [a forced purge that trusts one zone](bug-purge-ignores-zones.md).

## Symptom

Two full voters are down, and a recently seeded primary orders a seed of the only other engine. The primary's zone is lost before the seed ends, and no copy of the tables remains.

## Cause

`FindVoterThatAvoidsSeed` accepted only full voters, because a log-only primary returns its role at once.

## Fix

From group format 5, the primary hands over to a log-only voter with the entries, and asks it to keep the role during the catch-up. [The decision](../decisions/copies-in-two-zones.md#if-only-log-only-voters-have-the-entries) has the timeouts and what remains.

## Cost

Commits pause during that catch-up, for at most about 60 election timeouts. The path of a commit has no new work.

## Tests

`replication/seeded_primary_discards_engine_that_log_only_voter_continues`, and the model's `weakened/seed_ignores_log_only_voters`. The simulator's planted bugs `seed_ignores_log_only_voters`,
`log_only_primary_ignores_catch_up_request` and `log_only_catch_up_has_no_timeout`.
