# Independent reading of routines, types and functions

PL/pgSQL, SQL routines, triggers, user-defined types and the regular expression engine were new, and passed their generators. A model that
had written none of them read `sql/{plpgsql,routines,types,functions,regex,parser,evaluator}`, the routine, trigger and enum DDL, their hooks in
the analyzer, executor and session, and the sequenced-prefix reads. The reading covered the implementation files but not every header.
Each unchecked precondition became statements that ran on both TallyDB and PostgreSQL 15.

Two passes gave 30 findings, and the extended generator one more. The second pass still found defects, and there was no third.
All 31 are fixed: 4 ended the node, 5 stalled it or took unbounded memory, 1 broke
atomicity, 14 stored or returned a wrong value, and 7 accepted or rejected a statement wrongly.

## Preconditions that did not hold

| # | Shortcut or retained state | Precondition | Effect without it | Fix |
|--:|---|---|---|---|
| 1 | `array_append` takes its result type from its values | One is not NULL | A `numeric[]` tagged `text[]` skipped a cast; a coefficient was read as a pointer: crash | The evaluator applies the declared type |
| 2 | A short text is parsed on the fiber | The stack is nearly empty | `EXECUTE` deep in a recursion: crash | Compare the tree's depth with the free stack |
| 3 | Functions on types recurse | DDL limits the depth | `SELECT r INTO r WHERE false` in a loop nests a type without a value: crash | A limit on the type of every expression |
| 4 | A plan's argument types are passed to the newest definition | Parameters keep their positions | `CREATE OR REPLACE` added a leading `OUT`: crash | Compare the parameters; 0A000 |
| 5 | The size of a text form is checked afterwards | It is near the size of the value | 300 KB of `0e-16000` became 960 MB | `CheckTextSize` estimates first |
| 6-9 | `strpos`/`replace`/`split_part`; `trim`; `jsonb @>`; `?&`/`?\|`/`-` never yield | Linear time | 1.2 to 2.1 s each under a 200 ms timeout, growing quadratically | `memmem`, `WorkMeter`, sets |
| 10 | A `CALL` portal can commit outside a block | The client started it | A function ran `EXECUTE` of a prepared `CALL`, and committed part of a failing statement | Not inside any routine |
| 11 | Assignment through text checks the target's domain | No domain is nested | `positive[] := '{-1}'` was stored | Check every level |
| 12 | `NULLIF` has the type of its operand | That type allows NULL | NULL was stored in a `NOT NULL` domain | The base type |
| 13 | A variable holds enum labels and fields by position | Its type does not change | A rolled-back label was stored | `IsCompatibleVersion`; 0A000 |
| 14 | Overloads are ranked by physical type | No parameter has a user's type | The built-in `round` replaced `round(usd, int)` | PostgreSQL's rules for domains |
| 15 | Polymorphic built-ins use base types | Several arguments are unified | `array_agg` and `unnest` lost the domain | A single argument keeps it |
| 16, 17 | A `record` without a descriptor has the fields `f1`, `f2` | It came from `ROW` | Wrong JSON keys; 42703 for `r := f(); r.x` | The call passes its actual type; otherwise 0A000 for JSON |
| 18 | A SQL function converts its row as PL/pgSQL does | The fields match | Surplus fields were dropped and missing ones were NULL | 42846 |
| 19 | Only generated columns of assigned columns take part in an update | No `BEFORE` trigger | `UPDATE OF` did not fire, and `NEW` had the old value | All of them take part |
| 20 | Foreign keys precede `AFTER` triggers | Names sort after `RI_` | `"Audit"` saw the children already deleted | Order by name |
| 21 | Triggers run as the caller | No cascade | Wrong `current_user` and privileges | `BEFORE` triggers run as the table's owner |
| 22 | A loop that contains `CALL` or `COMMIT` stores its rows first | The query has no side effect | `nextval` ran 100 times before an `EXIT` in the first iteration | A cursor, stored at the commit |
| 23 | `CREATE TABLE AS` protects the tables of its query | No function alters the target | A unique index was created during the fill | The target counts as used |
| 24 | `WHEN` can read every column | Not a generated one of `NEW` before the write | Accepted | 42P17 |
| 25 | A loop over `SELECT` can commit | No data-modifying `WITH` | Accepted | 55000 |
| 26 | A recursive reference is valid in any child scope | It is not in a sublink | Accepted | 42P19 |
| 27 | `CLOSE` of a running or looping cursor | | 55006 or 34000 | 24000 |
| 28 | pgcrypto knows eight digests | | 22023 for valid names | Seven more |
| 29 | `mm:ss.fraction`, `localtime` | | 22007, 0A000 | Accepted |
| 30 | `COPY` counts its input rows | No trigger skips one | Wrong row count | The inserter counts |
| 31 | A generated column of `NEW` stays NULL between `BEFORE UPDATE` triggers | None sets it or returns `OLD` | The next trigger saw that value | Cleared after each |

The evaluator also checks the stack now, at every 32nd composite node, because a cached plan can run deeper than its analysis did. No crash was
reproduced for that.

## Preconditions that held

| Shortcut or retained state | Precondition | Evidence |
|---|---|---|
| Compiled bodies, plans and privilege checks are cached by catalog pointer | Roles and the resolved search path, with `$user` under `SECURITY DEFINER`, belong to the catalog | Tested |
| The definer's role is one session field | `SET ROLE`, `set_config` and errors cannot leave it changed | Tested |
| Variables are the parameters of plans | Open loops and cursors run on copies | Read; tested with rollbacks in the loop body |
| A trigger's function exists | `CREATE TRIGGER` locks it against `DROP` | Tested with two sessions |
| Plans point into tables | DDL from a nested call refuses tables in use | Tested for DML, DDL, `COPY` and `TRUNCATE`; see 23 |
| Writes ignore the row triggers of partitions | `CREATE TRIGGER` and `ATTACH` refuse them | Tested |
| Portals are not reentrant | `FETCH`, `CLOSE ALL` and `DEALLOCATE` from their own query, and cursors of deferred triggers, are handled | Tested |
| A sequenced prefix is complete | Every omitted record is published, and no unlocked `Sequence` call is running | Read only |
| Group extraction always finds a split of the match | Only optional iterations can be empty | Read; four patterns tested |

## Wrong guesses

Value lifetimes and snapshots were the main suspects, and gave nothing. Most findings are where two features meet: a routine makes
a loop, a recursion or DDL possible in the middle of code that was written for one statement. The missing 27000 in PostgreSQL's `triggers` test
depends on its heap order after an update; with the same scan order both servers report it.

## Tests

`routine_preconditions.sql` and `tallydb_routines.sql` in `src/sql/testing/scripts`, and `tests/differential/test_routine_limits.py`, hold the cases.
`test_differential_user_types.py` generates overloads and conversions, and `routines.py` now generates trigger names on both sides of the foreign
keys', and generated columns. The kinds 1 to 10 and 13 have fixed cases only.
