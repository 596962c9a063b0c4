# Reading of the lock changes and the client features

**Problem.** Two sets of changes had had no independent reading. One removed the last silent differences of locks, routines and sessions. The other added
notifications, binary `COPY`, encodings, `bit`, pgcrypto, many functions and the printed form of expressions, and had never run under a sanitizer.

## Findings

| Pass | Method | Findings |
|---|---|---|
| 1 | Reading, with a test on the server for each unchecked precondition | 1 to 8 |
| 2 | Generated input, compared with PostgreSQL 15 and release 0.1.0 | 9 to 14 |
| 3 | 3,379 new schedules, with a list of the differences that the schedule test accepts | 15, 16 |
| 4 | Further schedules of `CREATE INDEX` beside other DDL and prepares, and of `KEY SHARE` after key changes | No wrong result. `GRANT` and renames wait for the index, unlike in PostgreSQL |

| | Defect | Fix |
|---|---|---|
| 1 | `CREATE INDEX` on a partitioned table attached a partition's index under `SHARE`. The commit of a concurrent `CREATE INDEX` reverted that, after which the unique index could be dropped and duplicates inserted | Attaching takes `SHARE UPDATE EXCLUSIVE` |
| 2 | The same commit removed a partition's new row trigger | Triggers take `SHARE ROW EXCLUSIVE` |
| 3 | `CREATE INDEX` that had waited for a partition dropped the partition indexes of a concurrent one, which its copy of the parent lacked | It uses the current parent |
| 4 | Before finalization, a slice or bit string in a stored expression was read as a cast node | Each has its own message |
| 5 | Before finalization, `VARIADIC`, `LOCALTIME` and new overloads of old functions could be stored, although 0.1.0 rejects them | The check also reads the analyzed types. A test offers every built-in to both releases |
| 6 | A partial index of 0.1.0 on the text of an interval or float followed the writer's settings | Writers use the defaults, and plans skip it |
| 7 | A dump printed `record IS DISTINCT FROM NULL` as `IS NOT NULL`, which tests the fields | Printed as written |
| 8 | A dump printed the field of `EXTRACT` without quotes, so it could hold any SQL | Quoted unless it is a word |
| 9 | A notification replaced characters outside the client encoding with `?` | The listener is disconnected, as in PostgreSQL |
| 10 | `power(1e30, 0.5)` had one more digit than in PostgreSQL | The scale comes from the same rounded estimate |
| 11 | `to_regclass('1259')` and its relatives accepted an OID | NULL |
| 12 | `xid = -1` did not wrap | It does |
| 13 | A binary array with unknown flags was accepted | 22P03 |
| 14 | `NULL % NULL` gave 42883 | 42725 |
| 15 | A key update waits for `KEY SHARE` holders last, which delays a deadlock | [Fixed later](lock-differences.md#late-failures-and-victims) |
| 16 | A queued request that must fail with 40001 keeps waiting, which can cause a deadlock | The same |

Findings 1 to 3 share one precondition: a commit merges only the *new* indexes of others, so nothing else in a table may change under `SHARE`.

The rule for statements that resume together accepted 90 of the 3,379 schedules and hid finding 16. It accepts any later difference.
An exact rule must run PostgreSQL in each order of the waiters. Two other rules were wider than the manual, and are now narrower.

## No finding

- AddressSanitizer, with checks of integer overflow and of container bounds: 491,000 calls of every function, operator and cast with boundary values
  (`tests/fuzz/builtin_calls.py`), damaged binary `COPY` rows of each type, truncated and changed PGP messages, and 218 tests.
- The row cache's hash table: `Erase` moves entries backward only, so the loops that erase while they iterate miss none. The mutex marks itself
  contended after every sleep, so it loses no wakeup.
- Deferred foreign keys across key changes, `MERGE`, savepoints and rewrites of the other table.

**Wrong guess.** Memory errors in the new parsers seemed the likeliest defect, and there was none. The serious defects were in a weakened lock mode.
