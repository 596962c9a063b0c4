# A fork record has a time, and a drill writes none

## Problem

`force-new-group` records the fork in the old group's repositories, so that `restore` and a second survivor refuse. If the old group is alive, the record is false, and must end.
The first rule compared indexes. It was too weak for a second survivor, which archived an old commit with a higher index, and too strict for a drill, where it needed the member's removal.

## Options

| Option | Result |
|---|---|
| Any registered backup with a higher index voids the record | Rejected: a backup from before the fork, in a repository that the survivor could not write, has a higher index too |
| `backup` deletes the record in its repository | Needs no clock, but the search then finds the same record in the group's other repositories |
| A drill omits the record only if it sees the running group | Without an archive and a network it sees nothing, and the record blocks `restore` until the next backup |
| **The record has a time, and `--accept-running-group` writes none** | Chosen |

The record is void if the old group has committed an entry with a higher index and a later time. The time is the survivor's clock, or that of the repository's last entry if that is later.
It is a list element that earlier releases parse and skip, so it needs no new group format. A record without it needs the member's removal before `restore` ignores it.

## Limits

A survivor's clock that is behind by more than the time since the old group's last commit reduces the rule to that of the indexes.
An operator who passes `--accept-running-group` in a real recovery gets a warning instead of a record.

## The generator

`check_operator_histories.py` now has drills, `--append-log`, a lost archive file, a second survivor, and a return to a snapshot with a copy of the only voter.
On the server before these fixes, each of seeds 1 to 6 failed: by a drill (4), a missed original (3) or an abandoned history (3). It has no fleet and no damaged log.
