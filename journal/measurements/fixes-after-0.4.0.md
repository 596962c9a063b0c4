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

So these fixes together cost nothing measurable. No change aimed at speed, and we do not know why `ledger_function` is faster. The runs are too short for the sustained rate.
Each file in [bugs/](../bugs) has the cost of its own fix.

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

Every group of fixes passed its own reproductions, and every one was broken within half an hour. The finds were of three kinds: a fix that covered only the reported form, a guard that slowed or refused ordinary use,
and an older bug beside the changed code. The runs under load with kills, pauses, partitions and power loss lost no confirmed commit; the finds came from reading the change.

The testers also judged the tests whose assertions had changed. One called the new `GRANTED BY` exemption of `test_differential_roles.py` too wide, because it would also cover ordinary roles.
Its caller applies it only to superusers, so it stays. That test does now compare fewer rows of `pg_auth_members`, which follows a documented change.

Another found that `test_archives_continue_through_a_rolling_upgrade` let two archives hide a gap in the third; it now also restores from each alone. That tester traced the failure of simulator seed 3848 to the
simulated operator, which added a log-only voter beside only two full ones. It now promotes the demoted full voter first. A second reader confirmed that this changes no timeout, check or random draw.

A last reviewer found no weaker assertion in the other changed fault tests. `test_combined_features.py` had lost its restores with `--archive` and from a final backup, which are back.
The fixes of the last two testers' finds have had no tester of their own.
