# The long tests of release 0.5.0

Every job of `make test-long` has run on this release's code, but **in parts, on several commits, and not in one run**. No job found a lost commit or a wrong answer. A shared 32-core virtual machine ran them, most on 16 or 20 cores of their own.
Later commits changed `migrate`, privileges, escrow beside publications, the idle disk probe and the handover to a preferred voter; only the jobs that the tables name ran again.

## Fault tests

All passed in their first run, with unchanged limits.

| Test | Jobs | Commit |
|---|--:|---|
| One hour with open prepares: 319 cycles and 1,768,409 commits | 1 | cb604db2 |
| A power cut in a 500 MB transaction; the same phases with 20 MB | 20; 2 | cb604db2 |
| Zones under load; in a seed; in a large transaction | 8; 2; 12 | cb604db2 |
| Combined faults; combined features; the orchestrator | 36; 2; 1 | cb604db2 |
| An error at each file operation; damaged files | 32; 25 | cb604db2 |
| One disk error, then a cut; the audit | 21; 10 | cb604db2 to ba74975a |
| Twenty power cuts with 3,000 committers: 1,000 cuts and 4,588,683 commits | 50 | 83506de2 |
| Cuts at file operations; the other fault tests | 20; the rest | 83506de2 |
| Rolling upgrades with power cuts, from 0.3.0; from 0.4.0 | 2; 2 | 83506de2; 171615d3 |
| Peak load | 4 | [The final record](final-audit-0.5.0.md) |

## Reproductions, checkers and the other modules

Of 651 jobs at 8eb16404, 640 passed. An open reproduction passes by failing. The 65 jobs that were new or left at f00c4e01 passed, and so did 45 for the later changes at b3289811.

| Failed | Cause | Result |
|---|---|---|
| `test_key_rotation.py` | [`cluster start` kept a rotated key](../bugs/bug-cluster-start-keeps-rotated-key.md) | Fixed |
| `reads_on_small_volumes_depose_each_primary` | A delay of 2 s ends the hold-down. It failed three of four further runs | Open again |
| `copy_of_keyless_table_stops_apply` | No verdict: its setup raced with the subscription | The subscriber's table is now created first, and the open bug shows |
| `object_identifiers_run_out_permanently` | No verdict: 138 of 537 million identifiers in its 900 s, on a busy disk. The loop is as fast as in 0.4.0 | Passed in 445 s with its data on tmpfs |
| Seven `memory_snapshot_*` | QEMU was not installed | Passed with it |

The ten-minute overload test still [fails](../bugs/bug-sustained-overload-deposes-primary.md), as its flag `open` expects.

## Tests without timeouts

| Test | Commit | Result |
|---|---|---|
| The nine models; `log_only_voters` again | 41c7ad7c; 83506de2 | Passed |
| The 26 modules of `tests/differential`, `test_schema_changes.py`, `test_schedules.py`, `test_server_fuzzing.py` | 41c7ad7c | Passed |
| The simulator, 100,000 seeds | 83506de2 and 36a65075 | Five seeds failed through [errors of their scenarios](../bugs/bug-simulator-scenarios-miss-preconditions.md) |
| The same with those corrections; the transaction simulator, 100,000 seeds | ba74975a | Passed |
| The simulator's 96 planted bugs | 69d81c05 | 95 were detected. [A check could not fail](../bugs/bug-low-space-masks-simulator-check.md), and now detects the last |
| The transaction simulator's 63 planted bugs | 41c7ad7c | All were detected |
| The 4 planted bugs of faults, and the 5 of logical replication | b82b7822 | All were detected |
