# Search of confirmed voters and the upgrade policy

An independent model tester (consensus) read the code of [restarted voters](../decisions/restarted-voters.md) and of the
[upgrade policy](../decisions/upgrade-policy.md), and tested these promises: P1 to P6 of [guarantees.md](../../docs/guarantees.md), the table of group sizes,
the detection of an only voter's copy, a rolling upgrade without an outage, a conversion that survives crashes, and the return of a refused minority.

## Found

Both lost acknowledged commits silently, and both were found by reading.

| Reproduction | Cause | Fix |
|---|---|---|
| `only_voter_accepts_copy_restored_in_place` | `origin` got a new inode only at a start. A copy of the running node holds the current file, and `cp -a` over the directory keeps that inode | An only voter renews the file every 500 ms while its log grows, once after the group has grown, and at a shutdown |
| `only_voter_accepts_copy_from_before_first_start` | Only the server wrote `origin`, so such a copy resembled a directory of 0.3.0 | `init` and `restore` write it |

A copy from after the last renewal still passes if the node crashes before the next one and the restore keeps the inode. To close that, each commit would have to create a file.
The renewal's two syncs were not measured; a node with other voters does not make them.

## Client records

`check_history.py`, with prepares, large transactions and DDL. No run had a violation, and each detected all 25 planted anomalies.

| Options | Faults | Acknowledged commits | Prepares |
|---|---|---|---|
| `--voters 3 --seed 31 --seconds 300` | 92 | 157,384 | 7,319 |
| `--voters 5 --seed 51 --seconds 300` | 73 | 149,953 | 6,760 |
| `--fault-threads 2 --seed 41 --seconds 240` | 106 | 129,722 | 6,096 |
| `--upgrade --seed 42 --seconds 240` | 72 | 135,410 | 6,044 |
| `--upgrade --voters 3 --faults ordinary --seed 32 --seconds 200` | 55 | 115,835 | 5,375 |
| After the fixes: `--voters 3 --fault-threads 2 --faults ordinary --seed 33 --seconds 200` | 88 | 89,717 | 4,240 |
| After the fixes: `--voters 5 --fault-threads 2 --seed 53 --seconds 200` | 85 | 105,011 | 4,975 |

The first run of seed 32 had no complete change stream. The new harness code had waited 30 s for an old-disk tolerance that three voters of 0.3.0 never report,
and the first chunks of the schema's transaction expired meanwhile. An idle group without faults gave the same documented error.

## Tried without a find

- Conversions from 0.1.0 (one and four voters) and 0.2.0 (three), each with an open prepare and eight power cuts of all nodes, 0 to 175 ms after an election.
  Before that, one of three or two of four nodes ran this release, were refused, and returned.
- Growth from one to six voters under writes, then a restart of all, a rolling restart and a removal at each size.
- The removal of dead voters by three of four, and four of six, restarted voters; the replacement of one of three, followed by the primary's death.
- Failed reads and writes of an only voter for 0.5 to 7 s. It never took itself for a copy.
- A rolling upgrade of three and five voters whose old primary stops last: commits paused for 0.03 s. If that primary of three is killed instead, the group waits for it, as documented.

Not tried: a seed or a log discard between this release and a refused peer, because only consensus messages are refused; an old disk that also returns to the 0.3.0 program; seven voters.

## Review of changed tests

| Change | Verdict |
|---|---|
| `memory_snapshot_rewinds_isolated_replica`, and the limit of P4 | Weaker: it no longer required that a node's answers never go back. The original is `open` again, and the new test has its own name |
| `safe/three_to_two_voters`, `safe/excludes_election` | Weaker: two epochs instead of three. Both pass with three, which are restored |
| Added `member confirm` steps, and the simulator's operator | As strict for safety. They give up the availability of a bare majority of an odd number, as the design does |
| Deleted planted bugs and model variants of reads by half of the voters | Retired with that rule. `restarted_voters` has the variants with a memory snapshot |
| The two deleted planted bugs of removals | Retired: the simulator now restores an old disk after every removal, not only a tolerated one |
| P1 | Stricter for odd numbers. Its claim about copies was wrong until the fixes above |
| Tests with a peer of, or a return to, 0.1.0 or 0.2.0 | Retired by the policy. Those that now run 0.3.0 in that role cannot show their original bug, and check only compatibility |
| Refusals at format 1 or 2 in `test_version1_definitions.py` and `test_schema_repairs.py` | Retired by the policy: the first start converts the group |
| Tests in which 0.3.0 writes the data and this release reads it | As strict |

The three proofs under "What remains" hold, given that a guest reads nothing from its hypervisor. Each case now has an `open` reproduction with a passing control:
`volume_snapshot_of_only_voter_loses_commit`, `copy_of_only_voter_of_release_3_loses_commit` and `memory_snapshot_among_three_voters_loses_commit`.
