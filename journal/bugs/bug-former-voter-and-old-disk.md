# A former voter and an old disk elect a second primary

## Found by

An independent model tester (membership).

## Symptom

One of three voters was replaced while it was down, the group grew to four, and `status` reported the tolerance of an old disk. The replaced
machine then started beside one old disk. The two elected a primary, and acknowledged commits were lost
(`consensus/replaced_voter_and_old_disk_elect_second_primary`).

## Cause

They are a majority of the membership in their logs. `CheckVotersTolerateOldDisk` considered only the current voters, and the manual had lost its
limit for this case with the [fix for a paused primary](bug-removed-primary-commits.md).

## Fix

A committed joint membership is on a majority of the former voters. The others and one old disk are a majority only if the number is odd and
all of them still lack that entry. The final membership records them (`FormerVoterSet`), and the primary reports no tolerance until one of them
holds the entry, a voter that holds it runs at its address, or the operator asserts that the removed ones are erased. The final entry waits up to one
election timeout for a leaving voter that responds, so that a running node needs no assertion.

## Failed attempts

No election rule can prevent the second primary. Let A, B and C be the voters, and let C stop and the disk of B be copied at time t:

| Run | After t |
|---|---|
| 1 | B stops, and A fails permanently. B and C start |
| 2 | A and B replace C, add a voter and commit. B returns to the copy. B and C start, and reach nobody else |

B and C have the same disks and messages in both runs. Three voters tolerate one failure, so they must elect a primary in run 1, and thus in run 2.
An old disk that returns while `status` reports no tolerance can therefore still lose commits.

## Cost

Removing a stopped voter of three needs `member add --old-copies-deleted` before an even group reports the tolerance, even if that node later learns
of its removal. Groups of four, and one stopped voter of five, need nothing. One optional membership field. Speed: not measured.

Later fixes: [dropped records](bug-upgrade-drops-voter-records.md), [late confirmations](bug-stale-former-voter-record.md) and
[the exit code](bug-removal-ignores-former-voter.md).

## Tests

In the `membership_change` model, `safe/three_to_two_voters`, `safe/replace_one_of_three` and `safe/five_to_two_voters` check the condition;
`weakened/one_of_three_misses_removal` and `weakened/two_of_five_miss_removal` lose a commit without it. The model combines successive changes into one.
`MembershipChangeTest.*PreventsOldDiskTolerance*`, `RunningVoterWithSlowLogConfirmsItsRemoval`, and the reproduction.
`consensus/removed_voter_and_old_disk_lose_commit` shows the loss of run 2, and is open.
