# The main number after the work on stalls and threads

`mix` with four nodes and the client of 0.4.0 on 32 AMD EPYC cores: 3,000 TLS connections and 10,000,000 accounts. Both executables are of `make release`, 6fb52cb3 (0.4.0) and 75e1a58b. They alternated three times, each on a new group, and
the ledger was checked after every step. Each cell has the three runs, with the CPU steal in parentheses.

## The first host

| Step | 0.4.0 | 75e1a58b |
|---|---|---|
| Closed loop for 15 s, commits/s | 74,116 (6.0%); 74,816 (5.1); 79,036 (8.4) | 67,351 (12.1%); 88,584 (1.2); 87,700 (1.9) |
| Its µs of the primary per commit | 195; 202; 183 | 206; 181; 180 |
| p99 ms at 60,000/s for 60 s | 47 (3.2%); 237 (10.3); 52 (2.1) | 3,211 (11.9%); 39 (1.1); 43 (2.6) |
| At 70,000/s for 60 s | 381 (2.3%); 889 (3.8); 2,163 (6.5) | 688 (8.3%); 61 (0.7); 247 (1.9) |
| At 85,000/s for 20 s | 1,221 (2.1%); 1,081 (1.9); 253 (0.9) | 5,276 (9.3%); 2,589 (6.3); 451 (1.9) |

Neither release kept a p99 of 20 ms there, and the steal explains more of the difference than the release. So the series was repeated.

## The second host

| Step | 0.4.0 | 75e1a58b |
|---|---|---|
| Closed loop for 10 s, commits/s | 82,652 (2.7%); 103,414 (0.1); 104,912 (0.2) | 99,306 (0.3%); 97,229 (0.7); 95,409 (0.8) |
| Its µs per commit of the primary, and of the client | 185, 110; 163, 96; 161, 95 | 166, 100; 169, 101; 172, 102 |
| p99 ms at 65,000/s for 60 s | 39.9 (3.1%); 20.0 (1.0); 20.6 (0.2) | 21.9 (0.5%); 19.8 (0.4); 17.8 (0.1) |
| Its p99.9 | 61; 36; 56 | 41; 45; 37 |
| Its µs of the primary per commit | 210; 213; 215 | 213; 213; 213 |

**The main number is 65,000/s on this host, narrowly, and the goal of 85,000 is missed.** Release 0.4.0 is within 1 ms of that limit in its two quiet runs, so little of the rise from 60,000 is a gain.

The closed loop is 4 to 9% below the two quiet runs of 0.4.0, as [an earlier series](fixes-after-0.4.0.md) suggested. But the unchanged client also took 4 to 7% more CPU time in those runs, which had more steal,
and the primary's time at a fixed rate is equal. So a regression is neither shown nor excluded.

## What stands in the way of 85,000/s

At that rate the primary took 189 µs per commit, the client 115 and each replica 10 or more, which is 28 of the 32 cores before any compaction. That is also about the closed-loop rate of the first host, so there is no capacity left to absorb a stall.
The kernel's work for 5.3 round trips and TLS are over half of that ([cache-misses.md](../decisions/cache-misses.md)), and no function of ours stands out. The goal needs about a quarter less CPU time in server and client together, or a machine for each.
