# Membership changes and old disks

## Problem

Four voters tolerate one disk that returns to an older state, because two majorities share two nodes. Release 0.1.0
changed one voter per log entry, and two schedules on real servers lost an acknowledged commit:

| Schedule | Cause |
|---|---|
| The replacement runbook (add a fifth voter, remove the failed one) while another voter is down; then an old disk | The two nodes that missed the removal and the old disk are three of the former five |
| A `member remove` that only a deposed primary holds; then an old disk | Elections counted only the newest membership, in which these two are two of three |

## Why 100,000 simulator seeds missed them

The seeds were irrelevant: the probability was zero. `FaultSchedule` drew *either* membership changes *or* disk losses
for a run. It decided whether a disk loss was within the promise by counting the voters in the machines' configuration,
which a membership change makes wrong, and the exclusion avoided that question. Erased disks did cause membership changes,
but an erased identity never answers again, and that is the one case in which five voters keep the slack. No coverage
counter named the combination, and no planted bug needed it.

Now the schedules ask the primary whether the group tolerates an old disk, so the answer that operators get is itself
under test. Each combination has a counter that must not stay zero, and a planted bug:

| Planted bug | First failing seed |
|---|--:|
| A replacement passes through five voters | 3 |
| `status` ignores a voter that lacks the removal of the fifth | 19 |
| A removal, or any change, needs only the new voters | 36 |

## Options

| Option | Result |
|---|---|
| Keep single entries; count both memberships until the entry is committed | Fixes the second schedule only. And "committed" is volatile knowledge: after a change from two voters to one and a power loss, the remaining node would wait for the removed one forever. Kept only for an uncommitted entry of 0.1.0 |
| Commit the removal of a fifth voter on four of five | Five voters with two dead could never shrink |
| A joint entry for replacements only | Two protocols |
| A joint and a final entry for every change of the voters | Chosen. The final entry is the durable proof that the joint one is committed, so the newest entry alone defines the quorum |

`tests/models/membership_change.cc` came first. With one old disk on any node at any time, the four-to-four replacement
has no counterexample in 25 million states. Each rule is needed: appending the final entry before the joint one is
committed, or ignoring either set in an election or a commit, loses a commit within three epochs.

## When the tolerance returns

A change that starts from an odd number of voters cannot have the slack at once. The model's conditions for five to four:

| An old disk returns once | Verdict |
|---|---|
| The final entry is committed | Lost commit |
| All four remaining voters hold the change | Conflicting commits: the removed voter is a paused former primary with one delayed acknowledgement |
| Also, the removed voter is neither a primary nor a candidate | Safe |

I expected to need the change in all five logs, which a dead node never satisfies. The last row is weaker: a live removed
voter meets it by answering the current primary, and a dead one by being dead. Only a paused or unreachable one does
not, and the manual tells the operator to stop it. `status` and `member remove` check the rest.

`status` also answers "no" while any voter is silent. That voter can be the one with an old disk already, and a restarted
voter's forgotten vote is harmless only after the three others have confirmed the epoch.

## Lost entries

A voter with `has_lost_entries` accepts a donor's log in place of its own, so its acknowledgements no longer count,
until the cleared flag is on its disk. That created a deadlock on paper: a new primary gives catch-up indexes only after
its first commit, which can need that voter. A catch-up index before that commit would have been simplest, but if the
entry is then truncated, an idle group never reaches the index. So such a primary steps down, and repairs the voter as a donor.

## A removed node

The primary sends nothing to a removed node, so one that missed the entry served stale reads forever. A node that hears no
primary now asks once per election timeout. It stores the *position* of the answer, not a flag: it is removed while its
log lacks that position, so a delayed answer cannot disable a node that has been added again, and nothing needs clearing.
