# What the fixes after release 0.4.0 cost, and what they broke

## The main job

Release 0.4.0 (6fb52cb3) against 3717af55, which has the first fix of each group of bugs. Both were built with plain `make`, and ran alternately on an otherwise idle AMD EPYC machine with 32 cores.
Four nodes and the client of 0.4.0 shared it, with 3,000 TLS connections and 2 million accounts. Every run passed its ledger check. CPU steal was at most 1.3% in the first run of 0.4.0, and 0.1% in the others.

| Three runs of | 0.4.0 | 3717af55 |
|---|---|---|
| `mix` at 40,000/s for 20 s: p99 in ms | 13.8, 11.2, 13.4 | 11.6, 10.9, 10.8 |
| The same: CPU time of the primary for each commit, in µs | 313, 305, 305 | 309, 300, 299 |
| `mix`, closed loop for 15 s: commits/s | 80,302, 90,767, 91,208 | 85,368, 90,936, 90,090 |
| `ledger_function`, closed loop for 12 s: commits/s | 116,963, 123,897, 119,980 | 125,026, 129,328, 128,776 |

So these first fixes together cost nothing measurable. No change aimed at speed, and we do not know why `ledger_function` is faster. The runs are too short for the sustained rate.
Each file in [bugs/](../bugs) has the cost of its own fix.

The later fixes may cost a few percent of the closed loop. The same method, on two other machines:

| | 0.4.0 | 0a4717c5 (three runs), a2d94498 (six) |
|---|---|---|
| `mix` at 40,000/s: p99 in ms (steal up to 0.1%) | 11.0, 10.2, 11.5 | 10.7, 11.4, 11.8 |
| `mix`, closed loop (up to 0.2%) | 93,504, 94,791, 93,941 | 88,383, 90,271, 84,878 |
| `ledger_function`, closed loop (up to 0.1%) | 116,412, 119,086, 118,025 | 115,838, 118,948, 109,227 |
| `mix`, closed loop, six runs (0.4 to 6.6%): median and range | 81,020; 72,092 to 86,779 | 80,242; 73,958 to 84,378 |

The unchanged client's CPU time for each commit rose and fell with the server's in these runs. A profile of one node against 1b8ae9f2 showed no function of the server with a tenth of a percentage point more, so we have no cause.

The fixes of the outages cost nothing measurable either. This series has the client of 41c7ad7c, 40 s of the open loop and 15 s of the closed one. CPU steal was 1.2% in the first run and at most 0.4% in the others, and every ledger check passed.

| Three runs of `mix` | 41c7ad7c | 171615d3 |
|---|---|---|
| At 40,000/s: p99 in ms | 13.1, 10.9, 10.9 | 11.2, 10.6, 10.4 |
| Closed loop: commits/s | 85,244, 93,475, 91,809 | 85,124, 96,406, 92,655 |

For the last fixes (83506de2 against b3289811), the CPU steal was 0.4 to 20.5%, so that series shows only that there is no large cost. The p99 at 40,000/s was 582, 32 and 33 ms against 72, 30 and 39 ms,
and the closed loop made 36,630, 68,448 and 65,867 commits/s against 72,444, 63,035 and 77,541. Every ledger check passed.

On a busy machine, `mix` at 8,000/s from 3,000 TLS connections passed its ledger check on four nodes through a SIGKILL of the primary. In two runs, the longest time without a commit was 403 and 95 ms.

## What independent model testers found

| Part | Minutes | Finds |
|---|---|---|
| Core, before the fixes | 38 | 4 |
| Clients, before the fixes | 35 | 6 |
| Operator's tools, before the fixes | 37 | 9 |
| The fixes of plans, schemas and the protocol | 18 | 8 |
| The fixes of restores | 16 | 11 |
| The fixes of access, and the second ones of plans | 30 | 11 |
| The fixes of the memory bound | 30 | 8 |
| The fixes of the applier | 30 | 10 |
| The fixes of `migrate` | 30 | 17 |
| The fixes of publishing | 18 | 5 |
| The fixes of copies and of the first finds | 15 | 8 |
| The third fixes of plans, and the second ones of access | 11 | 6 |
| The second fixes of seeds and restores | 16 | 2 |
| The fourth fixes of plans, and the second ones of admission, the commit record and publishing | 8 | 3 |
| The second fixes of the applier and `migrate` | 12 | 7 |
| Core and a record of clients, after those fixes | 41 | 3 |
| Connectors and `migrate`, after those fixes | 39 | 19 |
| Operator's tools and the upgrade, after those fixes | 40 | 3 |
| The fixes of clients and wide rows | 19 | 5 |
| The fixes of quadratic plans and collations | 23 | 10 |
| The fixes of seeds, elections and `status` | 26 | 5 |
| The third fixes of `migrate` | 14 | 8 |
| The fixes of index roles, fleets and forced groups | 12 | 8 |
| The fixes of escrow and deferred checks | 17 | 4 |
| The second fixes of quadratic plans and collations | 10 | 4 |
| The second fixes of index roles, and the fourth of `migrate` | 5 | 6 |
| The second fixes of seeds, escrow and deferred checks, and a record of clients | 3 | 0 |

Every group of fixes passed its own reproductions, and all but the last were broken within half an hour. The finds were of three kinds: a fix that covered only the reported form, a guard that slowed or refused ordinary use,
and an older bug beside the changed code. The runs under load with kills, pauses, partitions and power loss lost no confirmed commit; the finds came from reading the change.

The testers also judged the tests whose assertions had changed. One called the new `GRANTED BY` exemption of `test_differential_roles.py` too wide, because it would also cover ordinary roles.
Its caller applies it only to superusers, so it stays. That test does now compare fewer rows of `pg_auth_members`, which follows a documented change.

Another found that `test_archives_continue_through_a_rolling_upgrade` let two archives hide a gap in the third; it now also restores from each alone. That tester traced the failure of simulator seed 3848 to the
simulated operator, which added a log-only voter beside only two full ones. It now promotes the demoted full voter first. A second reader confirmed that this changes no timeout, check or random draw.

A last reviewer found no weaker assertion in the other changed fault tests. `test_combined_features.py` had lost its restores with `--archive` and from a final backup, which are back.
`test_random_reconciliations` failed on three long seeds, because PostgreSQL answers an `EXISTS` from a setting's former value. A tester confirmed that, and added `OFFSET 0` on PostgreSQL's side only.
Simulator seed 6888 demanded commits beside two stalled machines of four. Its scenario now starts after the stall, and a tester confirmed that diagnosis.

Testers called two promises weaker. The proxy's port of an unreachable node refuses later connections instead of answering 57P03. A partition of 0.4.0 with a function index and another owner than its table refuses writes until `OWNER TO`.
Both have their upgrade step in the changelog. Commit ccb1321a has had no tester of its own.

### Beside the work on speed

| Part | Minutes | Finds | Still open |
|---|---|---|---|
| Restored and copied sides in `migrate`, and its privileges | 15 | 12 | 0; a write guard was removed |
| Old indexes, `OWNER TO`, subscription keys and backup generations | 18 | 16 | 7; a guard was removed |
| The changes for speed | 30 | 2 | 0 |
| The second fixes of those parts | 11 | 5 | 0 |
| The third fixes, the restoration of locks and the last changes of the engine | 6 | 4 | 2 |

The changes for speed caused three regressions of availability or speed, which are fixed, and no loss or wrong answer was found in them. A tester called `TheRateGrowsWithEitherBacklog` weaker: the compaction rate now
rises later by design, so the test asserts it at 20 excess files of level 0 instead of 16. The controls of the seven open access scripts test the workaround, and no longer isolate their triggers. Commit bbc874e6 has had no tester.

### Beside the work on outages

| Part | Minutes | Finds | Of them losses or wrong answers | Still open, at least in part |
|---|--:|--:|--:|--:|
| Core and eight records of clients, with about 390 faults | 47 | 4 | 0 | 1 |
| Clients and connectors | 44 | 7 | 1 | 0 |
| Operator's tools and upgrades | 49 | 3 | 1, of `status` | 0 |
| The fixes of SQL, locks and the proxy | 18 | 10 | 3 | 2 |
| The fixes of `migrate` and subscriptions | 20 | 11 | 4 | 2 |
| The fixes of large transactions and handovers | 28 | 4 | 0 | 0 |
| The fixes of elections, seeds and `status` | 20 | 3 | 0 | 2 |
| The second fixes of SQL and `migrate` | 18 | 5 | 2 | 1 |
| The second fixes of handovers and elections | 11 | 4 | 0 | 3 |

That is 6 finds an hour in the three general searches, and 19 in the searches of new fixes. No record under faults lost a commit. Three fixes were undone because they broke more: connections that yield to waiting DDL,
the interruptible parser, and the run cache for subqueries. The third fixes of SQL and subscriptions (up to 1db04a5a) and the writeback of the write-ahead file have had no tester.

Second readers called these tests weaker, which [a later review](../bugs/weakened-tests-0.5.0.md) has judged: three `owner_change_misses_*` scripts and `tallydb_index_roles.sql` accept a refused write instead of a refused `OWNER TO`; `start_refuses_only_catching_functions`
no longer expects the refusal of indexes, which the cutover now rebuilds; and `DiskReadLimiterTest` supplies its own trigger. Two catch-up scripts and two zone scenarios of the simulator were weaker, and are restored.

### Beside the last fixes

| Part | Minutes | Finds | Of them losses, wrong answers or access holes | Still open, at least in part |
|---|--:|--:|--:|--:|
| Core and seven records of clients, with 358 faults | 46 | 3 | 0 | 2 |
| Clients and connectors | 39 | 1 | 1 | 0 |
| Operator's tools, and the data of four releases | 33 | 6 | 1 | 0 |
| The fixes of privileges and of the preferred voter | 16 | 5 | 2 | 3 |
| The fixes of locks and escrow | 18 | 4 | 0 | 2 |
| The fixes of `migrate` | 17 | 6 | 5 | 0 |
| The fixes of the disk probe and the operator's tools | 10 | 1 | 0 | 0; the manual was corrected |
| The second fixes of privileges | 7 | 3 | 0 | 1 |
| The second fixes of `migrate` | 12 | 2 | 1 | 0 |
| Triggers and deferrable keys | 9 | 1 | 0 | 1 |
| The second fix of escrow, and the third of field notation | 6 | 2 | 1 | 0 |
| [The final record](final-audit-0.5.0.md), and the third fixes of `migrate` | 28 | 2 | 2 | 0 |

That is 5 finds an hour in the three general searches, and 13 in the others. **Every tester found something, so more bugs remain,** above all in `migrate`. Two fixes were undone because they broke more: the send timeout of a copy,
and the weaker lock for a parameter default. 7351d52f, b3289811 and ba74975a have had no tester of their own.
One tester's checker reported three wrong results of `pg_xact_status`, and its records were not kept. 32,116 transactions with cancellations and ten kills did not reproduce that.

## Long tests and sanitizers

The later runs have their own records: [long tests](long-tests-0.5.0.md) and [sanitizers](sanitizers-0.5.0.md).

At 320b5043, on a saturated machine, 29 of 31 selected long jobs passed: the differential tests, schema changes, generated changes, server fuzzing and 100,000 seeds of the transaction simulator.
The schedules failed through [an error of the test](../bugs/bug-test-schedules-expect-rewrite.md). `test_differential_thresholds.py` was stopped after 57% of its cases, without a failure.

With AddressSanitizer and UBSan at 320b5043, the 13 unit test executables passed, and 245 new reproductions gave no report. Of those, 237 passed, seven exceeded a limit of memory or time, and one had a race of its own, now removed.
ThreadSanitizer did not run. The packaged executable of 0a4717c5 passes `test_deep_statement_runs`; the rest of `make test-release` did not run.
