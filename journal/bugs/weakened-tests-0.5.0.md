# Tests that were called weaker, before release 0.5.0

A model reader who had changed none of these tests read their history, and ran them at 83506de2. The product passed every check that was added.

## Restored or made stricter

| Test | What had become weaker | Now |
|---|---|---|
| `faults/test_large_memtable.py` | It accepted a large write-ahead file on any node | Restored in 7e096f04: it waits for the primary's current file. Its three long cases, two of them with three nodes, passed in the long tests |
| `faults/test_combined_features.py` | Its first restore passed `--archive` | Restored in 0f645575 and 1b8ae9f2. It restores without that option, with it, and from a final backup. Only read here |
| `owner_change_misses_indirect_policies`, `_role_in_dynamic_view`, `_other_uses_of_current_role` | Each of the 13 cases accepted a refusal at `OWNER TO`, at the write, or none, also with `--control` | Each requires the step that the manual names. For an empty table, that is `OWNER TO` in the three cases about privileges, and the first write in the others. With rows, `OWNER TO` must fail in all. The control accepts no refusal |
| `start_refuses_only_catching_functions` | It no longer expects the refusal of two indexes, and no test followed those through a return | The manual promises a rebuild instead. The new `return_rebuilds_indexes_of_catching_functions` sees PostgreSQL's applier store wrong keys in both, and checks lookups and duplicates after the return. It fails without the rebuild |
| `DiskReadLimiterTest` | It calls `ProtectLog` itself, since that decision moved to `HandoverPolicy` | Its bounds are unchanged, but no unit test covered the decision. `SlowDiskEvidenceTest` does, and is the only test of `replication_test` that fails without it. The call in `ReplicationDriver` is still left to the long `saturated_volume_deposes_primary` |
| Planted bug `removal_needs_only_new_voters` | Deleted, because 5,000 seeds no longer detected it | **A gap.** It is no equivalent change: planted again, it passed the other 598 tests of `replication_test`. `JointRemovalNeedsMajorityOfFormerVoters` now detects it. The simulator did not run with it |

## As strict as their promises

| Test | Evidence |
|---|---|
| `debit_under_policy_ignores_open_credit` | The old version required a wait for a prepared credit. PostgreSQL 15 does not wait either: with the same policy, that debit changes no row at once. It has the test's results in four of five cases, and waits in the fifth, which escrow exists to avoid. The manual stated the rule before the test changed |
| `waiting_refresh_takes_new_snapshot` | It expects one exact row, (2, 2), and checks PostgreSQL's (2, 1) too. The latter is half of a transaction. The manual of 0.3.0 already listed the difference |
| `earlier_table_precedes_lateral_call_in_plan` | The old version required 50 calls. PostgreSQL 15 makes 500 before `ANALYZE`, 50 after it, and 500 with collapse limits of 1. The test accepts only those two counts, for all payments alike, and checks the results of the calls |
| `tallydb_index_roles.sql` | Each changed statement has one exact result. Where `OWNER TO` of an empty table now succeeds, the write must fail, and then `OWNER TO` with a row. No wrong key can be stored in either version |
| `TheRateGrowsWithEitherBacklog` | No promise names a rate; the test requires a high one before writers slow down at 24 excess files. Its bound is still 640 MiB/s, at 20 files instead of 16. **The old assertion would fail**: at 16 files the rate is 9.2 times the minimum instead of over 10, by [design](../decisions/engine-stalls.md). The test now also requires 9 times there, and 2 GB/s at 23 files |
| Planted bug `tolerance_ignores_voter_that_lacks_the_change` | The quorum rule replaced the guard that it removed. That rule has `election_counts_unconfirmed_voter`, `primary_counts_unconfirmed_replica` and `VoterThatMissedItsRemovalElectsNoPrimaryWithOldDisk` |

## Still weaker

The simulator's operator confirms a restarted voter. It may do so only with three or five voters of which one is down or damaged; otherwise the seed fails. That equals the limit of P6, but is less than
release 0.3.0 offered. The strict version exists as the open `restart_beside_lost_voter_stops_three_voters`, which still fails. [The decision](../decisions/restarted-voters.md) shows that a fix would lose commits.

## Tests that had not been seen to fail

| Test | Executable without the fix | Result |
|---|---|---|
| `drop_on_low_space_stops_node` | `DeleteContainedFiles` treats a cancellation as an error again | Fails: the node stops with "the compaction is deferred for lack of space" |
| `owner_change_misses_described_name` | Release 0.4.0; and `catalog_functions.cc` from before 588f00c5 | Fails on both: the unique index accepts a duplicate |

Both pass with their fixes.
