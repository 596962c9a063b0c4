# Running the long tests as a whole

## Problem

`make test-long` had never finished on one commit. It ran the simulator first and then pytest with one xdist worker per eight
cores. The jobs below sum to about 400 minutes, so four workers on 32 cores need 100 minutes after the simulator, and more
if the one-hour test starts late. More workers were not safe: xdist knows neither memory nor cores, and a 500 MB test needs 17 GB.

## Cost of each job

Three jobs at once on 8-core virtual machines; CPU time and resident memory were summed over each job's processes.

| Jobs | Count | Seconds each | Core-seconds each | Peak memory |
|---|--:|--:|--:|--:|
| Twenty power cuts | 50 | 77 to 119 | 158 to 226 | 0.7 GB |
| Combined faults, light | 12 | 118 to 146 | 212 to 351 | 0.7 GB |
| Combined faults, heavy | 12 | 145 to 185 | 320 to 454 | 2.8 GB |
| Combined faults, large transactions | 12 | 186 to 267 | 308 to 616 | 7.0 GB |
| One disk error, then a cut | 21 | 98 to 178 | 184 to 318 | 0.6 GB |
| Cuts at file operations | 20 | 51 to 96 | 100 to 211 | 1.3 GB |
| 100,000 simulator seeds | 1 | | 4,600 | |
| 24 planted bugs | 1 | | 1,000 | |

A job writes at most about 100 MB to the real disk, because the nodes' disks are in memory. Before the clients kept the GIL in
nonblocking libpq calls, the combined faults with large transactions took 332 to 493 s and 879 to 1,158 core-seconds.

## Decision

`tests/run_long_tests.py` gives each kind of job a number of cores and an amount of memory, and starts the jobs, longest first,
whenever they fit. The fault tests have real-time timeouts (an election after 1 s), so they must not share their cores. The
simulator has none, and runs under `SCHED_IDLE` on whatever is left.

## ThreadSanitizer and RocksDB

Debian's RocksDB is not instrumented, so ThreadSanitizer does not see the atomics through which it hands a memtable or a table
reader from one thread to another. A loaded group with frequent flushes and large transactions gave about 370 reports. Each had the
constructor or destructor of such an object, or `WriteThread::SetState`, on one side. A suppression could hide a real race in our
memtable, so we checked them first: RocksDB 7.8.3 built with `-fsanitize=thread -DNDEBUG` and selected with
`-DROCKSDB_STATIC_LIBRARY=PATH` gives no report on the same kind of run.

At c6a0c7f, with the suppressions disabled, the unit tests and the loaded group give no report with that library. With Debian's
library and the longer suppression list, 11 reports remain: the leader of a write group copies a follower's batch through
`std::string::append`, and a writer fills the inline block of a new memtable. The first has no RocksDB function on either stack,
so a suppression would have to match our own write path. We document the instrumented library instead.

## What the rehearsals found

Without a page cache, a scan read ahead into the block cache; a full shard dropped the blocks at once,
and each drop repeated the readahead. A 500 MB test timed out on it. The one-hour test's final scan of the ledger had not ended after
108 s, and we stopped that run. With the readahead in the cursor (41f4e1e), all final checks of 1.6 million transfers on four nodes
take 71 s. The other fault tests passed in every rehearsal.

## Result

The first whole run, at c6a0c7f on 32 cores, passed: 166 jobs in 62.4 minutes. The 1,000 cuts acknowledged 2,535,365 transfers.
While the simulator ran, the cores were saturated, and the first 500 MB tests took 250 s against 110 to 130 s alone. We had
expected `SCHED_IDLE` to prevent that; the simulator and the compiler still used 8 cores.

## Durations in release 0.1.0

In release 0.1.0, `make test-long` took 62 minutes on a 32-core virtual machine with 125 GB, a time that the one-hour test determined. It used
at most 53 GB of memory and 4 GB of disk, because the nodes' disks are in memory. The times below are from that run.

| Test | Extent | Seconds per job |
|---|---|--:|
| `test_prepares_outlive_the_log` | One hour of load with open prepares, in cycles of power cut, seeding and promotion, with log segments of 1 MB | 3,744 |
| `simulator_long` | 100,000 simulator seeds | 868 |
| `simulator_planted_bugs` | Bugs that the simulator must detect | 941 |
| `test_cut_in_a_500_mb_transaction` | A power cut in each of ten phases, on one replica and on all nodes | 124 to 260 |
| `test_twenty_random_cuts` | 1,000 power cuts in 50 jobs with 3,000 committers, and more during recovery | 77 to 91 |
| `test_combined_faults` | 15 rounds per job, each with one to three simultaneous faults | 103 to 256 |
| `test_one_error_on_a_random_file_then_a_power_cut` | Eight rounds on a single node, for each of seven disk operations | 96 to 122 |
| `test_file_operation_power_cuts.py` | Cuts at the file operations of flush, purge, recovery and seeding | 45 to 73 |
| `test_orchestrator.py` | 100 rounds in which two groups lose power and the orchestrator is killed | 247 |
| Other fault tests | Further variants of tests in `make test` | 7 to 100 |
| `tests/differential`, `test_schema_changes.py` | Random statements and DDL, compared with PostgreSQL 15 | 148 to 272 |
