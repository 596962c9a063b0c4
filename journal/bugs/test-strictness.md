# Tests that could hide bugs: schedules, the audit and generators

A model reader of the history listed the checks below as too permissive. The simulator's items have pages of their own.

| Check | Verdict |
|---|---|
| After two statements resumed together, a schedule accepted any difference | Replaced. PostgreSQL must give all of TallyDB's results in some order of the racing sessions, which the runner forces by pausing a backend or exchanging two waits. Later differences are still accepted if the racing statements call routines that take a new snapshot |
| A schedule ended at its first accepted difference or deadlock, and none used escrow | Fixed. TallyDB runs the remaining steps alone, and `schedule_invariants.py` checks every constraint, every index and a conserved balance. Each batch also runs under escrow, where an increment beside another one on the same table ends the comparison |
| The accepted differences were wider than the manual | Narrowed. A statement may pass only where PostgreSQL's `pg_locks` shows a wait for a request, a deadlock needs a recent wait of that kind, and 40001 at `COMMIT` needs a write and another commit or prepare. A dependency failure of PostgreSQL still ends the comparison, because its check has false positives; `test_anomalies.py` and the audit's serial replay cover write skew |
| The generator of schema changes dropped a whole-row view on both servers after `DROP COLUMN ... CASCADE` | It hid [a bug](bug-whole-row-definitions.md), which is fixed |
| The audit accepted connection, resource, shutdown and I/O errors at any time | Fixed. They need a fault in progress, 25P02 and 3B001 need an earlier error, no lock may remain at the end, and a backup may fail only after the first file damage of a run. The short history of `test_checker.py` still accepts them, because a saturated test machine is a fault. So do `--peer` and `faults/client_thread.py`, whose callers inject the faults |
| The audit accepted any state error of a partition change | Fixed. The model must have that state during the statement |
| XX001 was accepted before the damage | Fixed. It is accepted for the whole fault round, because the node finds damage only when it reads |
| A READ COMMITTED lock may find no row without having waited | Kept. A client cannot observe the wait. The schedules compare this case exactly |
| The `pg_xact_status` id is drawn before the request | Kept. A client cannot know an id that is assigned after its request |
| The fuzzer ignored an extra ReadyForQuery after `COPY` | Fixed. Only a failed `COPY` of the extended protocol may have one |
| `compare_if_accepted` passed every error, and partition statements any violation | Narrowed to class 22 and 0A000, and to statements other than `INSERT`. Generated conditions still cannot fail, because PostgreSQL does not specify their order |
| The log comparison omits `is_incomplete` and `resume_token` | Kept. The first depends on each node's purge point. `test_change_stream.py` resumes from tokens |
| Two tests were rewritten to avoid a case | Kept. The deferred check still follows a rewrite, and the other change avoids an error of the reference server |
| `test_invariants_under_load.py` required 120 commits of 960 attempts | Replaced at SERIALIZABLE, where it tested timing: two cases had 100 to 128 commits on a busy machine, one of them also on 0.2.0. Allowing five times as many attempts was weaker, as two second readers said. The second one wrote the replacement: the limits are the original ones, and a client's consecutive aborts during one undecided prepare count as one attempt. That still depends on the disk: with 8 ms added to each sync, two cases had 90 to 106 commits, and 113 to 125 on 0.2.0. Extending the rule to every successful commit passed with that delay, but an independent model tester found it weaker, because one case made 2,008 attempts. Rounds that start at a barrier had 119 commits once. Neither was kept. Now an aborted client waits for the commits in progress, so each commit aborts each of the seven others at most once, and exactly 960 attempts must give 120 commits. The lowest counts were 146, 125 and 120 with 0, 8 and 20 ms added to each sync. Waiting only for prepares gave 82 with 8 ms. A second phase of 960 immediate retries checks the invariants |

## What the stricter checks found

In 4,000 schedules, no constraint, index or balance was wrong. Two differences were missing from the manual:

- A statement that passes waiting DDL can deadlock with a third transaction, and that one can be the victim.
- A query that resumes because its lock's holder failed need not see a commit that is not acknowledged yet.

The pattern for the first of those differences had `{{0,9}}` outside a format string, and never matched. Seed 440 of the long schedules showed that.
An independent model tester found the repaired pattern too wide; it now also requires that the passing transaction is still open.

Two planted bugs passed 20,000 seeds, because later fixes had added a second guard for each: a probe's response has the witness's last entry, and the
membership records former voter sets. Each planted bug now removes both guards, and seeds 44 and 77 detect them. The simulator does not test either
first guard alone. `WitnessOfLaterEpochConfirmsNoRead` fails without that of the probe, and
`ToleratesNoOldDiskWhileRespondingVoterLacksTheMembership` without that of the membership.

The audit reported 25P02 without an earlier error. Its client had dropped the error of a failed Parse message, and now records it.

A long run of the audit reported 23503 for an `INSERT` that had waited for a transaction that deleted its parent and inserted it again. PostgreSQL 15 fails
too (`waiting_foreign_key_check_ignores_a_reinserted_parent` in `schedules.txt`). The checker now accepts that error only at READ COMMITTED, and only if
the model violates a foreign key directly after a removal by a concurrent commit.

`change_stream/test_generated_changes.py` fails on release 0.2.0 for each of six seeds. On the current code it found that `regclass` and `regtype`
columns print their number. A name would be wrong in the consumer's copy after a rename, so the manual now says so.

## Planted bugs that were missed or barely detected

Each ran again on b54a68c0, with audits of 90 s. The three from [the first audit](promise-audit.md) were planted again from their descriptions.
Without a planted bug, two audits, `transaction_test` and 20,000 seeds of the transaction simulator passed.

| Planted bug | Violations in the audit | First failing seed | Other failing tests | Verdict |
|---|---|--:|---|---|
| `promotion_omits_deltas` | None with seeds 1 and 3, also with two more `payer` clients whose prepares last 4 s on average | 101 | `test_prepared_reservations.py` | Missed until `OverdraftClient` was added; 60 s now give 8 and 5 violations with those seeds. Its first version gave none: the wrongly accepted debit committed before the prepared one, which is a valid serial order |
| Promotion restores no `FOR SHARE` or `FOR KEY SHARE` lock | 1 | 88 | `PromotionRestoresEveryKindOfLock` | The audit barely detects it. The unit test covers `FOR SHARE`; `FOR KEY SHARE` was not planted alone |
| Promotion restores no table lock | 2 | 15 | The same | The audit barely detects it. The unit test covers it |
| Replies do not wait for pending versions, as `lock_has_no_dependency` | 11,996, of which 17 are wrong replies and the others unexpected errors | 0 | Eight of `transaction_test` | Detected by each |
| `earlier_entry_confirms_read` | Not run | 90 | None of `transaction_test` | Still rare: 17 of 20,000 seeds fail, and none from 579 to 8,050. `run_planted_bugs.py` tries 20,000 |

The two planted bugs that were dropped as masked have [their own verdicts](simulator-coverage-review.md).

## Sanitizers

An independent model tester ran 77d6825e under AddressSanitizer (682 reproductions, the short differential tests and 150 s of load with faults) and ThreadSanitizer
(232 reproductions, 227 other tests and 440 s of load with faults). Later commits, the unit tests and leak detection were not run.

- `RegexCompiler::CompileNode` overflowed the stack at the end of a deep recursion. Its frame has 4,296 bytes with AddressSanitizer, and 200 in the release build, which passes.
- Every reported race crosses the uninstrumented RocksDB library. The tester judged them false positives from their stacks.
- One connection got an error in answer to its `SSLRequest` during an election, after which libpq tries no other host. That was not reproduced.
