# A damaged log beside an old disk lost a commit

## Found by

Independent model testers (consensus, history). The lost vote was found by reading, and confirmed by the model.

## Symptom

One damaged log, one old disk and a lagging voter elected a primary without an acknowledged commit. The manual had been weakened to admit this for two
damaged logs. Reproductions: `consensus/one_corrupted_log_and_old_disk_lose_commit`, `history/old_disk_permits_log_discard`,
`consensus/known_a1_old_disk_permits_log_discard`, `consensus/known_a2_old_release_permits_log_discard`.
The same rule kept groups down that could recover safely: `consensus/known_c2_unreadable_log_keeps_group_down`, `earlier/three_voters_damaged_seed`,
`consensus/damaged_node_asks_only_recorded_addresses`.

## Cause

Two majorities of four voters share two nodes, so that one can have an old disk. A donor needed only half of the votes, which share one. The damaged
node had forgotten what it once held, and could not object. A voter that had lost its *vote* used up the same margin. Any node of 0.1.0 counted as permitting a discard.

## Fix

- The log's [end marker](bug-damaged-log-tail.md) bounds the lost position. Recovery stores the bound in `raft_state` before it discards, and the voter
  accepts only a donor that reaches it. That is the comparison of an ordinary vote, so it also works for three voters and for unreadable sectors.
- Without such a donor the node keeps its files and waits, and `status` says why. The file `no-disk-was-restored` lets the operator supply the missing fact.
- `raft_state` has a second copy. A node that loses both waits for every other voter.
- A voter of 0.1.0 permits a discard only as a confirmed primary. A voter of an earlier release, which stores no bound, gets permission only from voters that have caught up.
- P1 has its former text again.

The wait cannot be avoided. Let P be dead, and B have lost an entry that C and D lack. In one run C never received it. In the other C acknowledged it, P committed it, and C
returned to an older disk. B, C and D are identical in both.

## Failed attempts

The model refuted three rules before they landed. Each is now a `weakened/` variant.

| Rule | Counterexample |
|---|---|
| Without a bound, accept half of the votes if those processes have caught up | One of them gets an old disk after its vote, and completes a commit of the former primary with the forgotten acknowledgement |
| Also require a response from every voter | The same, if the former primary is damaged too |
| A lost vote needs a confirmation from every voter | The winner of that vote confirms, after it has lost its own |

The simulator found that a *non-voter* that reached the bound permitted a discard which no voter could repair (10 of 3,793 seeds). It also found an older defect:
a damaged node refused to start as "the only voter" if its durable point preceded the group's growth. It now asks the members and join addresses that it knows.

## Cost

- Availability: with one voter dead, the group needs the operator if the damaged one had the longest log, or lost its end marker too. Two voters need the operator
  in the same cases if the intact one restarts. With both copies of `raft_state` lost and a dead voter, four voters need a forced group.
- A vote takes three syncs instead of two, so the longest election backoff is now 6.4 timeouts instead of 3.2. Failover time was not measured.
- New optional fields in `raft_state`, `VoteResponse` and `RepairOffer`, which earlier releases ignore. A damaged voter and a candidate that both run an earlier release still have the bug.

## Tests

`log_repair_model`; the simulator's `InjectDamageBesideOldDisk`, with the planted bugs `log_discard_trusts_old_disks` and `donor_need_not_reach_the_bound`;
`RaftRepairTest.OldDiskAndLaggingVoterAreNoDonor`; the `RecoveryTest` cases from `DamagedLogBesideAnOldDiskWaitsForTheVoterThatHasTheCommit` to
`ThreeVotersRecoverWithOneDeadAndOneDamagedLog`; `consensus/mixed_releases_permit_log_discard`.

Changed tests: `RaftRepairTest::DamageLog` stores the bound, as recovery does. Tests of a lost vote damage both copies. The simulator required recovery without an operator even
in the two runs above; its operator now creates the file, but only after checking on the disks that no running voter reaches the bound (12 times in 16,000 seeds).
