# An independent reading of the fixes to grouping, access and sessions in 0.4.0

An independent model tester (queries and access) read these changes, and compared the server with PostgreSQL 18 and release 0.3.0.
The references were the running servers, not the source of PostgreSQL or RocksDB.

## Findings

| Shortcut | Precondition that was not checked | Effect |
|---|---|---|
| Only a stored view keeps the earlier rules of `USING` | A restored view is a stored one | The dump lost 27 of 271 grouped views of 0.3.0. A view without grouping sets can now read the input of its key. 5 still fail, because `pg_dump`'s placeholder has the earlier column type; that and grouping sets are open |
| A view of 0.3.0 keeps the marked slot | Keys are matched as before | 14 of 1,327 generated views, all with grouping sets, return other rows. 13 of them differed from PostgreSQL 18 before |
| A literal is checked when an execution starts | The statement is executed | DDL accepted an invalid default, view or policy. Fixed, except for three statements that only compile a query |
| An operator reads an untyped literal as an array of the base type | The domain has no constraint | A result instead of 23514, as in 0.3.0. Open |

An attempt to keep the earlier rows of those views left 1 to 9 differences per seed, and restored wrong results. It was undone.

## Preconditions that held

| Shortcut or state | Precondition | Test |
|---|---|---|
| An index scan enforces `IS NOT NULL` | Hashed lookups, partitions, composite values and the recheck after a lock wait apply it too | 364 statements, 3 concurrent schedules |
| Keys are matched by syntax | Ordinary queries repeat a key in the same form | 344 statements; none that PostgreSQL accepts was newly rejected |
| A checked literal loses its check | Every write path starts an execution | `MERGE`, upserts, routines, cursors, `COPY` |
| DDL calls a domain's routine | That routine changes no definition | Nested DDL gets 0A000 |
| A loop with a stable call prefetches rows | Its body can fail, update those rows or commit | Equal to PostgreSQL |
| A stored default `role` is not checked | Each login checks it | No escalation by options, letter case, `ALTER ROLE` or a reused name |
| A drop stores the last definition | Cascades store every object | 8 drops under an open snapshot on a replica; `pg_dump` there by an ordinary role |
| DDL waits for the audit spool | A failed write ends the wait | DDL succeeds with ENOSPC |

An open session keeps its default role after that membership is revoked, and `RESET ROLE` returns to it. A dropped role is shown as the login role, and has no privileges.
Only read: the charges of cached plans, TLS, the reverted key update and the RocksDB changes. Not tested: a hung spool, and the rate of transfers.

## Changed tests

| Test | Verdict |
|---|---|
| `binary_record_names_pseudo_types`, `replica_reads_dropped_object_after_separate_revoke` | As strict; both fail on 0.3.0 |
| `cast_of_using_column_reads_other_key`, `run_case.py` | As strict. The rows are those of PostgreSQL 18, and each server has exactly one expected result |
| `coalesced_argument_types_have_lower_bound_one` | Fails on 0.3.0, but left the client's result untested. That has an open reproduction again |
| `earlier_table_precedes_lateral_call_in_plan`, `waiting_refresh_takes_new_snapshot`, `debit_under_policy_ignores_open_credit` | They accept a documented result, and still detect a missing call, a mixed snapshot or an overdraft |
| `test_direct_tls_needs_the_alpn_protocol` | Stricter |
| `test_invariants_under_load` | Could fail by chance; replaced |

With 15 ms added to each sync, exactly one of eight serializable attempts commits, which is the test's bound. The clients now also run in synchronized
rounds, and conflicts must never abort a whole round. The first version counted 119 commits, because a round without a commit had a unique violation. Such a round is now repeated, at most 10 times.

## Second reading

An independent model tester (documentation) read these fixes.

**The check of literals in DDL made a dump lose a table**, if a default's domain check reads a lookup table, which is still empty then. PostgreSQL 15 loses it too, and release 0.3.0
did not. DDL now skips those checks while `check_function_bodies` is off (`dumps/dump_loses_table_with_default_of_lookup_domain`).
A view of 0.3.0 that passes the input of its `USING` key to `GROUPING` stays readable, but creating it again fails with 42803.

**`test_invariants_under_load` checks the same invariants, and is weaker in one respect.** At SERIALIZABLE, the immediate retries need 1 commit instead of 120. A server that aborts
every transaction until none is open would pass, because each barrier ends that state. The old bound cannot return: the lowest counts were 143, 56 and 46 with 0, 8 and 30 ms added to each sync.
A bound without timing is that each 40001 overlaps a committed attempt. It held in all 13 cases without a delay, and in the five that ran with 30 ms. No round was repeated in any of these runs.
