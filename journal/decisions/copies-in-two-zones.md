# Keeping the tables in two zones

## Problem

Beside log-only voters, a quorum of logs is no copy of the tables. Purges and seeds [could leave every engine in one zone](../bugs/bug-purge-ignores-zones.md). The state counts are from `tests/models/log_only_voters.cc`.

## The limit of a forced purge

| Option | Result |
|---|---|
| The second highest engine | Loses the data with one zone (470 states) |
| The lowest engine | Not built. One dead machine would fill every volume, and stop commits |
| Pass the zone limit only when space is low | Not built. It moves the loss to the end of a longer outage |
| **The highest engine that survives each zone** | Chosen |

An engine without a zone can be in any, so it counts for no second zone. A zone outside which no engine exists sets no limit: a log would restore nothing, and a group whose full voters have no zones yet must still purge.

## A seed of the last engine outside the primary's zone

The wrong guess was that the purge limit suffices, because a node discards its engine only behind a purge point. A seed also starts a log, at an index that no limit covers (140,022 states).

| Option | Result |
|---|---|
| Keep the old engine until the seed is installed | Not built. It doubles the space, and no recovery can use an engine beside a log with a gap |
| The lagging voter fetches the entries from any member | Not built. It is a second path for the catch-up, with its own truncation |
| Defer the seed until another zone has an engine | Not built. If one full voter is dead, an ordinary restart of another would need an operator |
| **Defer it while a healthy full voter has an earlier log, and hand over to that voter** | Chosen. Safe for 6.6 million states |

Each handover leads to an earlier log start, so they end. The model lets the primary wait for that voter without limit. The server waits only while the voter responds and is fit, because a commit can need the lagging one.

**What remains:** if only log-only voters have the entries, the seed starts. That takes a recent seed of the primary, a lagging full voter, and two more full voters that are down or unfit. The primary's engine is then the only
running one until the seed ends (`replication/seeded_primary_discards_engine_that_log_only_voter_continues`). A handover to a log-only voter would stop commits for the whole catch-up.

## Two leads that are no loss

A damaged voter's donor, and a log-only primary with a damaged entry, can each order a seed that another log would have avoided. By reading, not by a run: the engine is deleted only after a donor has exported a later checkpoint
(`PrepareForSeed`). So a loss needs that donor to fail too, after the loss of a zone and a damaged log.
