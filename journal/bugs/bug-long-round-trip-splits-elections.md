# A long round trip splits every election

- **Found by:** an independent model tester (core). No release has the bug.
- **Symptom:** With a round trip of 0.6 election timeouts, three connected voters of four elected nobody within 15 s.
- **Cause:** The fix for starving pre-votes ended the yield to a pre-candidate after two heartbeat intervals. Its vote request takes a round trip, so each voter campaigned again before that arrived.
- **Fix:** The limit includes two round trips to the last primary, which a replica gets from the time that each request echoes. It also grows with each split vote.
- **Options:** seconds until the first commit in 100 simulated failovers, as median and maximum.

  | Limit of the yield | Round trip of 0.4 s | 0.6 s | 0.8 s |
  |---|--:|--:|--:|
  | Two heartbeat intervals | 3.8; 47 | 64; over 600 | 294; over 600 |
  | None, as in 0.4.0, in which pre-votes can starve a voter | 2.9; 5.4 | 4.0; 6.8 | 5.1; 7.1 |
  | The retry delay | 3.7; 11 | 6.6; 9.4 | 8.2; 15 |
  | That, and a jitter that grows with it | 4.0; 8.9 | 7.0; 15 | 8.8; 19 |
  | **The retry delay and two round trips** | 2.9; 5.4 | 4.0; 6.8 | 5.1; 7.1 |

- **Test:** `replication/long_round_trip_splits_every_election`, `RaftElectionTest.DistantVotersElectPrimary`.
