# The long tests of release 0.5.0

**`make test-long` has run only in part.** Each job below ran once, with unchanged limits, and none failed. The new ten-minute overload test [fails](../bugs/bug-sustained-overload-deposes-primary.md). A shared 32-core virtual machine ran them beside other work.

## Fault tests

At cb604db2, on 20 cores of their own for 65 minutes, with `tests/run_long_tests.py`. That commit has the first fixes of the outages, but not their later corrections.

| Test | Passed | Of |
|---|--:|--:|
| One hour with open prepares: 319 cycles and 1,768,409 commits | 1 | 1 |
| A power cut in a 500 MB transaction; the same phases with 20 MB | 20; 2 | 20; 2 |
| Zones under load; in a seed; in a large transaction | 8; 2; 12 | 8; 2; 12 |
| Combined faults; combined features | 36; 2 | 36; 2 |
| An error at each file operation; damaged files | 32; 25 | 32; 25 |
| The orchestrator | 1 | 1 |
| One disk error, then a cut (the seed 0, and `write`, `sync` and `read` of the seed 1) | 10 | 21 |
| The audit (`1-direct`) | 2 | 10 |

At 171615d3, both rolling upgrades from release 0.4.0 with power cuts passed, with 930,834 and 979,994 commits, and so did the client record of a rolling upgrade.

## Tests without timeouts

At 41c7ad7c, at the lowest CPU weight, all 40 jobs passed in 76 minutes: the nine models, the 26 modules of `tests/differential`, `test_schema_changes.py`, `test_schedules.py`, `test_server_fuzzing.py`,
100,000 seeds of the transaction simulator, and its 63 planted bugs. The model `log_only_voters` and the executor have changed since.

## Not run

The other tests of `tests/faults`, among them the 50 jobs with 3,000 committers, the cuts at file operations and `test_peak_load.py`; `simulator_long` and the other planted bugs;
most long reproductions; and the long tests of backups, operations, change streams and logical replication.
