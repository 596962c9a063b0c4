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

## If only log-only voters have the entries

That takes a recent seed of the primary, a lagging full voter, and two more full voters that are down or unfit. The seed then left one engine (`weakened/seed_ignores_log_only_voters`, 140,022 states).

| Option | Result |
|---|---|
| A plain handover to the log-only voter | It returns the role before a distant voter has any entry (planted bug `log_only_primary_ignores_catch_up_request`) |
| The log-only primary infers whom to wait for | Not built. It cannot tell a dead full voter from one whose first response is due, so ordinary failovers would wait too |
| Wait for the catch-up without limit | A log-only voter that cannot read its log stops a group that a seed would recover (`log_only_catch_up_has_no_timeout`) |
| **The resignation names the lagging voter and the index, and the wait has timeouts** | Chosen. It changes a peer message, so it needs group format 5 |

The log-only primary keeps its role until that voter has the predecessor's log start, for at most 2 election timeouts. The predecessor repeats the handover while the voter's index advances within 6 election timeouts,
for at most 60. Only the predecessor tracks progress, so a lost resignation or another winner costs one round. The rules of elections and commits do not change. The three limits are estimates, not tuned.

Cost: no client commits under the log-only primary. In single runs of six processes on a loaded machine, its epoch lasted 13 ms for one entry and 0.8 s for 150 MB. A voter that ran for 10 ms of every 310 took five rounds and 17 s for 150 MB,
and kept its engine. Each round first waits one election timeout for the first response of a dead full voter.

Wrong guesses:

- A hung log write of the lagging voter was meant to test the timeouts, and the simulator missed their removal. Stalled log reads of the log-only voters detect it.
- Without a link delay, the simulator missed a primary that ignores the request.
- The model waits without limit, so the new rule hid the defect of `weakened/full_voter_ignores_hard_limit`. That variant keeps the rule of format 4, which the server also follows after a timeout.

The seed still starts in group format 4, after a timeout, if no voter with the entries responds, and for one election timeout after the last other engine has stopped.

## A seed that starts anyway

The loss of the primary during that seed [left no engine](../bugs/bug-seed-deletes-last-other-engine.md).

| Option | Result |
|---|---|
| Download first, and keep the engine and the log in use | Not built. Recovery would be automatic, but the node acknowledges nothing meanwhile. Where this case arises, a commit usually needs it, so commits would stop for the whole seed |
| Retain the engine, and change no purge rule | The log-only voters purge the entries that continue it (`weakened/purge_ignores_retained_engine`, 274,816 states) |
| Report the index of the retained engine | Not built. It changes a peer message, so it would not help before `upgrade finalize` |
| **Move the engine and its log aside, and count each full voter without an engine with index zero** | Chosen. Safe without any handover: 277,203 states with four full voters, and 1.2 million with three and a fault |

The earlier claim that no recovery can use an engine beside a log with a gap was wrong: `force-new-group --append-log` fills the gap from the log-only voters, and then appends the node's own new log.
The node ends with exactly the entries that it had acknowledged, so it can also continue as a voter if a majority is left. That step is manual. An automatic one needs a call that reads another voter's log.

A first version always retained the engine, and asked for its removal only during the download. On a full volume, the new log could then not be created. So a node with little space asks first.
A log-only voter that does not respond is assumed not to continue the engine. Otherwise a zone that is lost for good would block the seed of a node with little space.

The handover to a log-only voter now buys only an automatic recovery instead of a manual one, for pauses of up to 60 election timeouts. The model is safe without it, but it stays:

- The model counts a restoration by the operator as safe. Without the handover, the loss of the primary at any time of a seed, which can take hours, stops commits until that step.
- The model always retains the engine. A voter without the space for two engines refuses its seed instead, and the handover is then its only catch-up.

Two simplifications of this design failed on real processes. Counting every full voter without an engine [stopped all purges](../bugs/bug-seed-of-erased-voters-stops-purges.md), so from group format 5 a voter reports that it retains none.
The start of a log [did not show](../bugs/bug-outdated-voters-refuse-each-others-seed.md) that it continues an engine, so a voter also reports its end.

`retained/` needs no new format: release 0.4.0 ignores it, and sees a node that waits for a seed.

## A log donor

The handover to a log-only voter [ended all sessions in each round](../bugs/bug-log-only-catch-up-ends-sessions.md), so it was replaced. The objection to a fetch, a second path with its own truncation, was wrong:
the repair of a damaged voter already is that path.

| Option | Result |
|---|---|
| Order the seed at once, and rely on the retained engine | Not built. The loss of the primary then needs the operator, and a voter without the space refuses the seed |
| The primary relays the entries | Not built. It knows no epochs before the start of its log, so it cannot answer a rejection |
| The lagging voter asks each voter in turn | Not built. Each dead one costs a timeout, while a commit can need this voter |
| **The primary names a voter that has acknowledged its log start, and the lagging voter sends it repair requests** | Chosen. 30 MB over 32 Mbit/s ended no session; before, the first round ended all |

The voter accepts only entries that the donor knows to be committed, so it truncates nothing that could commit. The primary names another donor after two election timeouts without progress.
The timeout of 6 remains. That of 60 runs only while commits stall, because a catch-up that delays nobody is better than a seed. Group format 4 keeps the handover to a full voter, and a quarter of the simulator's groups of six start in that format.

## An automatic return to the retained engine

The loss of the donor [needed the operator](../bugs/bug-primary-loss-during-seed-needs-operator.md), although a majority was left.

| Option | Result |
|---|---|
| Put the retained copy back, drop the new log, and catch up as a voter with lost entries | Not built. It discards acknowledged entries just when two voters are lost, and no donor exists if this voter has the newest log |
| Prepend the missing entries to the new log | Not built. A log grows only at its end |
| **Extend the retained log from the other voters, append the new log, and exchange both** | Chosen. These are the steps of `force-new-group --append-log`, and the exchange is the same crash-safe one |

A voter answers only if its log holds the committed position at which the new log starts, so every entry that it sends is committed. The node votes and acknowledges during the copy, and stops only for the uncommitted tail.

## Two leads that are no loss

A damaged voter's donor, and a log-only primary with a damaged entry, can each order a seed that another log would have avoided. By reading, not by a run: the engine is deleted only after a donor has exported a later checkpoint
(`PrepareForSeed`). So a loss needs that donor to fail too, after the loss of a zone and a damaged log.
