# The remaining outages of elections and seeds

Verdicts on known issues, and on failures that earlier entries left unexplained.

## Not fixed

| Outage | Verdict | Open reproduction in `replication/` |
|---|---|---|
| Three moved voters, of which one has lost its vote | No rule can end the wait: [two runs have equal disks](bug-damaged-voter-in-moved-group.md), and an election loses a commit in one | `lost_vote_blocks_three_moved_voters` |
| One of three voters is down, and another restarts | The same. In the second run, the restarted voter has an old disk and has forgotten an epoch in which it committed with the third. Of five voters, the four that run are a quorum, and only a further failure needs the operator. [Crash vectors](../decisions/restarted-voters.md) would remove that case, and were not built | `restart_beside_lost_voter_stops_three_voters` |
| A disk from before a key rotation | [The rotation exists to exclude such a disk](bug-old-disk-after-key-rotation.md). A second secret outside the data directory would be a new feature | None; `old_disk_cannot_rejoin_after_key_rotation` requires the refusal |
| Two damaged voters of three without the space for a seed | Not attempted. One would have to delete its engine while only one intact engine exists. If that one then fails, the deleted engine can have had the only readable copy of the other's damaged blocks. The group commits meanwhile or waits for space, and loses nothing | `two_damaged_voters_lack_space_for_seed` |
| A frozen state directory keeps the process from exiting | Not attempted. Only a second process can take the uninterruptible wait, and it would still keep a service manager from restarting the unit until its timeout | `hung_state_directory_prevents_restart` |
| No purge during the seeds of erased voters, before `upgrade finalize` | Not attempted. The report needs group format 5. A primary could infer it from having seen the voter's empty log, but would forget that at a failover, and a wrong inference purges the entries of the last other engine | `seed_of_erased_voters_stops_purges_before_finalization` |
| Release 0.4.0 keeps `retained/` | That release deletes `discarded/` at its start, before the seed has ended, and renames `seed/` to `engine/`. So no location is both kept during its seed and deleted after it | `return_to_0_4_0_keeps_retained_copy` |

## Engines that stall repeatedly

The [apply throttle](../decisions/zones.md#the-apply-throttle) exempts the backlog of an engine that has made no progress for 400 ms, so its lag was suspected to be unbounded. It is.
In `EngineProgressTest.EnginesThatStallRepeatedlyAreReportedWithBacklog`, two of four engines stall ten times for 800 ms. They end 8 s behind, and no writer waits.
Both are reported with a backlog, so `status` counts neither, and promises no failure that would wait for them. A bound would let a zone with failing storage set the rate of the whole group, so the rule stays.

## The time between an election and the first commit

[On separate machines](../measurements/separate-machines-0.5.0.md#power-loss-of-the-primary), 0.3 s of each failover were not traced. Here, four nodes and the client shared 4 cores, with data in memory.
`tallydb bench` offered 3,000 transfers/s over TLS from two threads, and the primary was paused. Another client had an open session on each replica. Times are in ms, from two runs.

| Connections of `bench` | Pause to election | Election to the first commit of the open session | To the first commit of `bench` |
|--:|--:|--:|--:|
| 10 | 403; 404 | 7; 8 | 32; 31 |
| 1,000 | 402; 407 | 8; 5 | 404; 460 |
| 3,000 | 405; 406 | 9; 9 | 1,166; 1,283 |

The new primary commits within 10 ms of its election. The rest grows by 0.4 ms for each connection, so it is the simultaneous logins: almost none finishes before all have had their TLS handshake and authentication.
That would be about 0.3 s with four times these cores. The shares of the client and the server were not separated, and nothing was changed.

## Failures that were not explained

| Failure | Verdict |
|---|---|
| Simulator seed 30745, with a voter three epochs behind | It did not recur in 5,000 seeds each of four versions. That is too few to exclude one failure in 8,000; the 100,000 seeds take 100 minutes on four cores, and did not run |
| `test_audit[5-log_only_voters-exclusive]` without a commit for 60 s | Not repeated, for lack of time and cores. Its logs were not kept. That series had [timeouts in the test's peer proxy](../measurements/long-tests-0.4.0.md) at all six nodes at once, which fits but proves nothing |
| Six voters at 22,223 commits/s, and a replacement without full tolerance after 130 s | Not repeated: both need a whole machine. The [second series](../decisions/zones.md#a-second-series-on-a-machine-that-ran-nothing-else) had neither |
