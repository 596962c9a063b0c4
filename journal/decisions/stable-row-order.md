# The row order of reopened subplans

## Problem

SQL leaves the order of rows open, so operators changed it freely: the adaptive lookup when it changed to a hash table, and the aggregate, the full join and the join's outer sort when they spilled.
That is invisible while a subplan runs once. A correlated subquery, or a view into which a join condition is pushed, runs many times. If it has a window, `LIMIT`, `DISTINCT ON` or `array_agg`,
two runs for one key could disagree, and no single result of the subquery explained the statement. A deduplicating `DELETE` then removed every copy.

The differential tests missed it for two reasons. Their tables were below every threshold, and they avoid each query whose result depends on the plan.

## Options

| Option | Verdict |
|---|---|
| No adaptive lookup below a window | Misses aggregates, `ARRAY`, `OFFSET`, sums of floats and resumed `WITH` queries |
| Sort each lookup's rows by their key | Rejected at first for its cost in small statements. Now part of the pass |
| Build the hash table in the order of the index | Rejected at first, because the build must be able to stop at any row. It can: only its last step sorts. Now part of the pass |
| Keep each memory reservation across runs | Covers spills, but not the lookup, and holds memory for the whole statement |
| One pass over the finished plan | Chosen |

Only the pass was built. `StabilizeRowOrders` passes two facts down each tree: whether the node is reopened, and whether an operator that is reopened depends on its order. Below such an operator:

| Operator | Becomes |
|---|---|
| Adaptive lookup | Unchanged if both methods have the order of the table, as with an index on only the looked-up columns. Otherwise its hash table gets the order of the index. If that needs a routine of the index, it is followed by a sort by the primary key. Below a `LIMIT`, which a sort would defeat, its index scan |
| Hash aggregate | Followed by a sort of its keys |
| Full join | Always in the order of its spill file |
| Join | Never sorts its outer rows |

The first version kept one method instead of sorting: the index if it had an equality, and else the hash table. An independent model tester (plans) broke both guesses within minutes, with an index
on a busy merchant and with a narrow range of times. Each took over 10 s instead of 0.1 s. Only the operator knows which method is cheaper, so it must keep both.
The second version sorted the matches, or kept the index below a `LIMIT`. Another tester (access) made both quadratic with one large merchant, which led to the ordered build.

An aggregate is taken to depend on the order unless it is known not to. A streamed `DISTINCT ... LIMIT` is unchanged, because a sort would make it read its whole input. Its order can still differ
between two runs if its groups exceed 128 KiB and other sessions change the free memory in between. That was not reproduced.

## Functions

The same tester moved the subquery into a `STABLE` function, and lost rows again. Each call is an execution of its own. A restart for one large merchant made the next 16 calls plan by cost, and so read another index.
Pinning one plan for the whole statement would make the large merchant quadratic. Instead the choice is a function of the arguments: during one calling statement, only the values of the first call are planned early,
and any other call starts with the cached plan and restarts if it reads much. Such a call wastes up to 2,400 reads.

That was wrong in three ways, which another tester (access) showed. A set-returning or volatile function still followed the history, and lost rows; we had called that case "not reproduced".
A function with optional filters restarted at every call, and was nine times slower. Dynamic queries kept their parameters until the statement ended.

The second attempt recorded how each call had started, by a hash of the plan's id and its parameters, and repeated that. A third tester (plans) broke it in 11 minutes. Calls that read the same rows can differ in
their parameters (a whole row, 5 and 5.00) and in their plan's id (any DDL). A repeated bad decision was also quadratic. No key made of the arguments can work, because the function can compute its condition from them.

So nothing is recorded. While a plan that can read several rows calls a routine, a query that `DependsOnScanOrder` ignores the history: with competing indexes it is always planned by cost, and otherwise it starts with
the cached plan. Both choices then depend only on the rows. Other queries, such as a sum or a plain `UPDATE`, and a routine that a client calls directly, use the history as before.

A fourth tester (plans) found three gaps within 8 minutes: calls from `unnest` and loops, estimates that changed with the caller's own writes, and needless planning below a sort by the primary key. Each is fixed.

That cost one planning for each call, and the choice still rested on estimates that concurrent writes change. We had called that "not reproduced"; one insert between two calls reproduces it in every run.

### Stored estimates

| Option | Verdict |
|---|---|
| One order in every plan, by a sort on the primary key | Complete, but `LIMIT 1` would read every row of a large merchant |
| The order of the cached plan in every plan | Not built: each join, union and aggregate would need its order as sort keys |
| Store one plan for the outermost statement | Not built: it is quadratic for a large merchant or an optional filter, and DDL or another dynamic text loses its identity |
| Store the inputs of the choice | Chosen |

The outermost statement or loop owns a `StoredEstimates`, which keeps the first result of each measurement. Its key is the key range, so it is the same for 5 and 5.00, for a whole row, for dynamic text and after DDL.
Probes now see the writes that their statement sees, and no longer those of its caller. Each call then selects, from stored results only:

1. The cached plan, without a probe, if it has one scan and neither filters nor sorts.
2. With competing indexes or an optional filter: the cached plan if it reads fewer than 64 rows, and otherwise a plan by cost.
3. Otherwise the cached plan, with a restart if it reads much.

A count that never changed would make an import loop quadratic, as it keeps the plan for an empty table. So a small count is replaced once the transaction's own writes fill the probe, and a commit discards all results.
The results are charged as work memory. Without memory, a small range is counted again, which gives the same result in one snapshot, and every further large range has 64 entries.

CPU microseconds for each of 10,000 calls, in three alternating runs on a saturated 32-core machine:

| Query | 0.4.0 | Planned at each call | Stored estimates |
|---|---|---|---|
| Two indexes, one row in each | 10 to 13 | 63 to 66 | 17 to 26 |
| The latest rate, in the order of an index | 11 to 14 | 72 | 11 to 17 |
| A join of three tables | 8 to 12 | 198 to 203 | 14 to 23 |
| One of 365 partitions | 11 to 15 | 801 to 822 | 16 to 29 |
| A large merchant | 81 | 76 to 86 | 64 to 102 |
| An optional filter | 419 to 499 | 1,623 to 2,206 | 37 to 59 |
| An import loop, for each of 20,000 rows | 1,791 to 1,987 | 69 to 97 | 47 to 48 |

One plan was not enough: its aggregate spilled in one call and not in the next. So `StabilizeRowOrders` treats the whole plan by cost of such a call as reopened. A spilled join then does not sort its outer rows.

### No restarts

We had listed two dependences as not reproduced, and each took one attempt. The rows that a `VOLATILE` function reads can grow past the limit of a restart between two calls. A cached plan can spill without reaching that limit.

So step 3 is gone, and no such call watches its cost. If only one key range can serve the query, it keeps its rules without a probe. Step 2 now also covers joins, groups and correlated subqueries.
Wherever the rules are kept and an operator can spill, the call runs a copy of the cached plan with a stable order.

The first version planned every query with a sort or an optional filter by cost, once it had 64 rows. An optional filter on a column without an index then took 109 microseconds instead of 9, for the same plan.

Loops over integers or arrays use the history, as their statements are separate. PostgreSQL also changes a PL/pgSQL query's plan between calls.

## Tests

`TALLYDB_TEST_THRESHOLDS` lowers the thresholds of replanning, hashing, spilling and batched reads to a few rows, and makes every uniqueness check expect the disk. A second build with other constants
would have doubled the build time. 207 existing differential tests passed with it at once, after the fixes. With the restart fix removed, one of six generated write tests failed.

A query whose result depends on the plan has no reference, so the new generator compares the server with itself: each of 8 keys is requested 20 times, and must have one result. 14 of its 18 cases fail on release 0.4.0.

## Entries that were not bugs

| Entry | Verdict |
|---|---|
| A `REFRESH` that has waited reads a new snapshot | Its result is that of a refresh that started after the wait. PostgreSQL mixes the two states |
| The plan decides how often a volatile `LATERAL` call runs | So does PostgreSQL's |
| A definition from before 0.4.0 keeps its conversions | A change would alter stored index entries and the rows of views during an upgrade. The manual lists the four expressions |
| 14 of 1,327 generated views of 0.3.0 with grouping sets return other rows | 13 were wrong before. The generator's seed for the other was not kept, and it was not reproduced |
