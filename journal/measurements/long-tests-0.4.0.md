# The long tests of release 0.4.0

**`make test-long` did not run whole.** We had 95 minutes on a shared 32-core virtual machine with 48% CPU steal and a mean load
average of 248. The tests got about 9 real cores, and jobs took three to six times as long as in
[the run of release 0.1.0](../decisions/long-tests.md). So we ran one job of each kind first, and cut repetitions and variants.

The commit was dcbeb1d4, from a fixed copy. Reruns used ddb8205c with the changed error of a refused switchover. The fixes below, and all
later commits, ran only in the tests that the tables name. `simulator_long`, `simulator_planted_bugs` and the models are not part of this record.

No checker reported a lost commit or a violation of isolation.

## Defects of the server

| Test | Cause | Fix and its check |
|---|---|---|
| `test_mutated_statements[8]` | **Crash.** `ALTER TABLE parent ADD c partition_name` made the partition's row type a member of itself, and the stack overflowed | 42P16, as in PostgreSQL. The seed passes with its original scripts; `partitions.sql` |
| Reading that code | **Wrong answer**, also in 0.3.0. After `ADD COLUMN` on the parent, a stored value of a partition's row type lacked the new field | 0A000, as for any other table; `partitions.sql` |
| `storage/task_limit_aborts_node` | **Hang.** The timer thread of a commit stage started at its first delayed task. At the task limit, the replicas never finished staging a large transaction. 11 of 12 further runs hung or lost the primary | The thread starts with the stage. 6 of 6 runs pass; `DelayedTaskStartsNoThread` |
| `test_audit[1-direct-exclusive]`, `test_each_file_of_a_node[engine/FORMAT]` | The primary changed between a backup's copy and its registration. The command failed, or left a backup that a restore without a target refuses | `backup` follows the primary. Both jobs pass |
| `test_random_changes.py` | A slot's creation through a replica waited for the writers of each table in turn, and reached its limit of 10 s | 9a9888be, 797d20eb. Our one rerun passed without them |

## Defects of the tests

An independent model tester compared the first three changes with the former tests.

| Test | Cause | Change |
|---|---|---|
| `test_prepares_outlive_the_log[one_hour]`, after 20 minutes | A replacement now votes before its seed ends. The seed grew from 6 to over 9 s, and `promote` rightly refused | Wait for the replicas before the promotion, in four tests. The refusal now names the seed |
| `access/upgrade_exposes_loopback_node` | It returned to 0.1.0 after the conversion, and passed only if SIGTERM came first | No downgrade |
| `check_history.py --variants unique_id,partitioned` | `ValueError` at a rewrite of hash partitions | Handled. The next run starved its change stream; the one after it passed |
| `test_keys_of_generated_column` | `TYPE text USING note` no longer rewrites the table | `USING note \|\| ''` |
| `test_cut_in_a_500_mb_transaction` | It accepted an abort of its first transaction, so a job could pass without any large commit | It requires that commit |

## Failures from CPU starvation

Most other failures were a change of the primary in a phase without faults, usually the set-up. The evidence:

- The logs have `handing over the primary role` with mostly 150 to 600 ms for a sync and a round trip, or `the commit pipeline has made no progress`.
- `/proc/PID/task/*/schedstat` in the seconds around one such handover: the primary's SQL, commit and transport threads ran 10 to 40 ms per second, and waited 300 to 680 ms for a core.
- The one-hour test had 6 such handovers in 10 minutes at the default CPU weight, and then failed in a switchover whose election took 770 ms. With the autogroup's nice value at -14, it had none in 20 minutes.
- The peer proxy runs `ss` and up to six `find` processes for each connection. In groups of six, the connections then timed out at all nodes at once.

We gave the fault tests a higher CPU weight, changed none of their limits, and reran failed jobs once. Each of these reruns passed: 9 fault jobs and 10 reproductions (2 as their expected failure).
Eight of those reproductions had lost their connection or their primary, and their logs were not kept, so for them starvation is only inferred.
One of them, `transactions/large_scale_increments_enlarge_reserved_rows`, lost its connection to a single node at `COMMIT PREPARED`.

These failed and **were not rerun**:

| Job | Failure |
|---|---|
| 500 MB: `later_update` and `prepared_commit`, both variants; `manifest_written-all_nodes` | Handovers aborted both transactions before their commit |
| 500 MB: `table_file_written-replica` | The second transaction did not reach the phase in 300 s |
| Zones: `500_mb-replica_zone_cut`, `log_only-2`, `2+2+2-1`; `test_each_fault_alone`; `test_cut_with_nearly_every_committer_between_prepare_and_log` | The primary changed while `bench` loaded its accounts |
| `test_audit[5-log_only_voters-exclusive]` | No commit for 60 s, with timeouts of connections through the proxy |
| `access/object_identifiers_run_out_permanently` | No verdict: 12 million identifiers in its 900 s |

## What ran

| Test | Passed | Of | Remark |
|---|--:|--:|---|
| One hour with open prepares | 1 | 1 | The third start: 95 cycles, 1,390,300 commits, 64 minutes with its checks |
| 500 MB | 4 | 20 | `rows_arriving-replica` and `ingested-replica` certainly had a large commit. In `chunk_written-replica` a handover aborted the first transaction, and `rows_arriving-all_nodes` was so short that it probably had none |
| The same ten phases with 20 MB | 2 | 2 | |
| Zones under load | 3 | 8 | `log_only-1`, `2+2+2-2`, `2+2+1-1`; not the layout `1+1+1+1` |
| A zone fails in a seed; in 20 MB; in 500 MB | 2; 6; 0 | 2; 6; 6 | |
| Audit | 7 | 10 | Not with log-only voters |
| Twenty power cuts with 3,000 committers | 2 | 50 | |
| Other tests of `test_power_cuts.py` | 9 | 10 | |
| Combined faults | 3 | 36 | One of each load |
| One disk error, then a cut | 2 | 21 | Only `write` and `sync` |
| Cuts at file operations | 2 | 20 | One of each test |
| An error at each file operation | 15 | 32 | At least a quarter of each scenario, and all of `run_backup` |
| Damaged files | 25 | 25 | |
| Online changes and indexes, large memtable, orchestrator, outcome expiry | 14 | 14 | |
| Publisher, subscriber and consumer faults; other logical replication | 11 | 11 | With the prepare of 500 MB |
| Upgrades and conversions from each release, archives | 36 | 36 | |
| Schema repairs | 5 | 6 | We stopped `test_exhausted_object_identifiers` |
| Fleet restore, runbook, resource limits, degraded nodes, change stream, invalid text, constraint repair, random DDL | 24 | 24 | |
| Checkers | 12 | 12 | |
| Reproductions | 312 | 313 | With the expected failures of open bugs, and two after their fixes. Seven need QEMU, which we first lacked |
| Differential | 806 | 6,500 | All 40 generators, with at least 10 of their 97 seeds |
| Fuzzing; schedules; generated changes | 40; 10; 24 | 76; 68; 58 | |
| Transaction simulator | 10,000 | 100,000 | Seeds; with `--require-coverage` |
| Its planted bugs | 54 | 63 | With 1,000 instead of 20,000 seeds. Five were not tried. These seeds missed `read_joins_started_probe`, `prefix_ignores_omitted_records`, `prefix_includes_later_records` and `prefix_prefers_published_record_to_view` |
| `faults_planted_bugs` | 3 | 3 | |
| `logical_replication_planted_bugs` | 0 | 5 | Stopped in the runs of the unmodified code |

## After the steal had ended

These ran once each on 2088a566, which has the source of the release, with 0 to 9% steal. No limit, seed or CPU weight was changed, and all passed.
That supports starvation as the cause of the failures above.

| Test | Extent |
|---|---|
| 500 MB, a replica's power cut | `later_update`, `table_file_written`, `prepared_commit`, each with its large commit required |
| Zones | `500_mb-replica_zone_cut`; under load `log_only-2`, `2+2+2-1` and `1+1+1+1-1` |
| Other jobs that had failed | The audit with log-only voters, `test_each_fault_alone`, `test_cut_with_nearly_every_committer_between_prepare_and_log`, `large_scale_increments_enlarge_reserved_rows` |
| Simulator | 23,000 seeds from 50,000 |
| The four planted bugs that 1,000 seeds had missed | Detected at the seeds 1037, 2067, 3471 and 5212. The first three ran on an earlier commit |

`later_update`, `prepared_commit` and `manifest_written` then passed with a cut of all nodes too. `object_identifiers_run_out_permanently` was not repeated.

## Sanitizers

The scenario was a group of four full and two log-only voters with a subscriber and a proxy: `mix` over TLS, a key rotation, a backup, a transaction of 3 MB,
a concurrent index build, a widened column, a kill of the primary, and `ledger_uuid`. The election and disk timeouts were raised.

| Build | Ran | Result |
|---|---|---|
| AddressSanitizer and UBSan, at 59aa7de8 | The 13 unit test executables and three fuzzers; the scenario with 30,533 transfers | No report |
| ThreadSanitizer with Debian's RocksDB, at 6acfc239 | Only the scenario, on the starved machine: 2,527 transfers, none during the kill | One kind of report, in a key rotation: libstdc++ 12's `std::atomic<std::shared_ptr>`, whose lock bit has no annotation. With a suppression of it, none |

## Next

Run the whole of `make test-long` on an idle machine, the 500 MB and zone jobs first.
A handover needs only 1.2 s of delay, and aborts a transaction that has run for minutes. We have not measured whether
a primary that is short of CPU on real hardware can finish a 500 MB transaction.
