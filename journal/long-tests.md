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
