# An independent reading of the analyzer, the planner and the read operators

The generators passed, but they test only what their authors thought of. So a model that had written none of this code read
it, listed what each shortcut assumes, and compared the server with PostgreSQL 15 wherever the code did not check that.
The reference was the running server, not its source.

The reading found 15 defects: 13 in the first pass, and 2 while testing the fixes. The long differential tests found 3 more.

## Findings

| | Shortcut | Precondition that was not checked | Effect |
|--:|---|---|---|
| 1 | A scan decodes only the columns that are read above it | The scan itself reads none. The merge of partitions reads the sort keys | **Wrong order, and wrong rows under `LIMIT`**, if an index gave an order by a column that was not selected |
| 2 | A correlated subquery runs for each row | It has no side effects, or reads that row | `WHERE id = (SELECT ... outer.x ... random())` inside a subquery compared each row with another value |
| 3 | The plan of `IN (subquery)` hashes its operand | Every occurrence has that operand. Grouping rewrites some | Wrong boolean |
| 4 | `LIKE` bounds an index, and `+` is an increment, by name | The call is built in | Latent behind 5; by reading, a one-argument routine would be read out of bounds |
| 5 | Operators and functions share a registry | No function call has an operator's name | `"~~"(a, b)` ran `LIKE` instead of the user's function |
| 6 | An index enforces a comparison | Both records have one key encoding | A result instead of 42804 |
| 7 | `BETWEEN` and `IN` share their operand's node | It has no cached subquery with side effects | One evaluation instead of two |
| 8 | `IN` makes an array of its items without columns | Outer columns count as constants | Another common type, so another result for `real` |
| 9 | `tableoid` is a constant | Nothing asks which query it belongs to | An aggregate at the wrong level; no 42803 |
| 10 | `GROUP BY (a, b)` is flattened | The row is not written as `ROW(...)` | `ROW()` gave a group for no rows; `ROW(1, 2)` meant positions |
| 11 | `USING` takes the left column if its type fits | So does its modifier | Another scale |
| 12 | An output matches a key by its slot | Equal calls share a slot. Windows, user set functions and aggregates with clauses did not | Needless 42P10 |
| 13 | A built-in name can have any system schema, or `public` | | `public.abs(1)` was accepted |
| 14 | The rules for a recursive reference look at the top query | It is not in a nested one | Wrongly accepted in subqueries, wrongly refused in `INTERSECT` |
| 15 | An aggregate belongs to the query whose slots it reads | The invocation slot is no column | Computed at the wrong level; now 0A000 |

Two smaller ones are not counted: `(SELECT * ...)` had no column name, and a condition pushed into `EXCEPT` could index one past its
columns (not reproduced).

The partition generator missed 1 because it always selected every column, or locked the rows. It now selects single columns.
The others are templates of `test_differential_rewrites.py`.

## Failures of the long tests

| Failure | Cause |
|---|---|
| `'12'::cidr` | Ours: no classful prefix length. Added |
| `'2024-06-01 1234'::time` | Ours: too lenient. Refused |
| `'... BC-1'`, `'... pm-05'` | PostgreSQL reads a POSIX zone, and we read another value. Refused |
| `inet` minus the smallest `bigint` | PostgreSQL's negation overflows. Ours is exact, and the generator omits that one operand |
| Joins with `DISTINCT ON` and `generate_series` | PostgreSQL takes the key to be unique: 3 rows, but 6 with `OFFSET 0`, as here. The generator adds `OFFSET 0` |

## Preconditions that hold

| Shortcut or state | Precondition |
|---|---|
| Outer join reduction, of `FULL` too | The condition is strict; none passes a join that stays full |
| Join reordering | Lateral inputs follow their sources; volatile conditions wait for the last input |
| `EXISTS` as `IN`; `IN` as a join | A top-level conjunct, where NULL is false; distinct values after the cast; the query is planned once |
| Pushed conditions | No limit, window, set function or `DISTINCT ON`; a grouping has keys; `security_barrier` is refused |
| Hash and index keys | Equal values of two types encode alike (17 types compared in pairs) |
| Stored rows of lookups and `WITH` | They are keyed by every outer slot, with iteration and invocation |
| Sorted grouping; `min` and `max` from an index | Only the outermost join input gives the order, and a spill does not reorder it |
| Partition pruning | Ranges ascend; a gap or NULL adds the default; converted date bounds are widened |
| Partial indexes under bound parameters | The plan serves one execution |
| Restart with a plan by cost | No row, lock or side effect so far; the same snapshot, catalog and literal context |
| Sequential reader; prefetching cursor | The statement's view is fixed; the batch owns its snapshot |
| Cache of empty ranges | Every write that adds rows, a prepared commit and an ingestion included, has a `WriteScope` |
| Sliding window aggregates | Immutable input, one numeric scale, finite values |
| View expansion | A scope of its own; relations by OID and columns by number |

Wrong guesses: casts to `oid` stripped as order-preserving, an overflow of `OFFSET` plus `LIMIT`, and a `WITH` name that captures a
view's table were all handled.
