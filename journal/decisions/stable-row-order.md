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
| Sort each lookup's rows by their key | Changes the order and the cost of small statements, and loses index-only scans |
| Build the hash table in the order of the index | The build would be a blocking sort, but it must be able to stop at any row |
| Keep each memory reservation across runs | Covers spills, but not the lookup, and holds memory for the whole statement |
| One pass over the finished plan | Chosen |

Only the last was built. `StabilizeRowOrders` passes two facts down each tree: whether the node is reopened, and whether an operator that is reopened depends on its order. Below such an operator:

| Operator | Becomes |
|---|---|
| Adaptive lookup | Unchanged if both methods have the order of the table, as with an index on only the looked-up columns. Otherwise its index scan, or its hash table if the index has only a range |
| Hash aggregate | Followed by a sort of its keys |
| Full join | Always in the order of its spill file |
| Join | Never sorts its outer rows |

An aggregate is taken to depend on the order unless it is known not to. A streamed `DISTINCT ... LIMIT` is unchanged, because a sort would make it read its whole input. Its order can still differ
between two runs if its groups exceed 128 KiB and other sessions change the free memory in between. That was not reproduced.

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
