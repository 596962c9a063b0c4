# Statements without the parser

**Problem.** The two-phase workload, psycopg2, psql and sysbench's multi-statement transfer send literals in
simple queries, so no two texts are equal. libpg_query returns its tree as protobuf. In a profile of such
statements, 43% of all samples were in packing, unpacking and freeing that message and 2.5% in the grammar.

**Measurement.** `build/session_benchmark 20000`: CPU time of the calling thread for one transfer (five
statements), without sockets. The in-memory commit service is about 40% of the first three rows. Three runs on
the 32-core AMD EPYC machine at a load average of 45 to 65, so only the ratios mean much.

| How the client sends it | µs per transfer |
|---|---|
| Named prepared statements | 9.6, 14.1, 13.6 |
| Unnamed statements, parsed again each time (cache by text) | 11.6, 14.5, 14.2 |
| Simple queries, literals extracted | 10.0, 16.1, 16.6 |
| Simple queries through the parser and planner | 195, 228, 241 |

**Options.**

- `pg_query_normalize` or `pg_query_fingerprint` as the cache key: both run the parser first. Not built.
- A small lexer that replaces literals with typed parameters, and gives up on rare forms. Chosen: 14 to 19
  times less CPU than parsing.
- One cache for the node, or one per event loop. Per loop: no lock and no shared reference count, at the price
  of one compilation per loop. The node-wide cache was not built.

**Keeping it correct.** A parameter is not a literal everywhere. Three rules cover the differences:

1. Literals after `ORDER BY`, `GROUP BY` and `DISTINCT` stay, because they can be column numbers.
2. If the template fails to parse or compile, the original text runs. This covers `numeric(10, 2)`, `GROUP BY
   a + 1` and error positions, with no list of cases.
3. A literal that also occurs in the predicate of a partial index stays, so that the planner can use the index.

5,000 random token sequences are compared with the parser's reading. They found one difference, which is
documented: a failing constant such as `2147483648::int` is not evaluated if no row needs it.

**Later changes.**

| Change | Before | After |
|---|---|---|
| Cache templates up to 48 KiB instead of 16 KiB: 100,000 rows in `INSERT`s of 1,000 rows (PostgreSQL 15: 0.8 to 1.1 s of CPU) | 2.7 s | 0.45 to 0.52 s |
| Unpack the tree into an arena: the same rows in `INSERT`s of 10,000 rows, which still use the parser (PostgreSQL: 0.7 to 1.1 s) | 2.7 s | 1.8 to 2.2 s |

**Still slower than PostgreSQL:** any statement whose shape is new, such as `IN` lists of 300 different lengths
(1.3 s against 0.6 to 0.8 s for 1,500 queries). The fix would be to read the parser's tree without protobuf,
which needs PostgreSQL's node headers; Debian's package does not have them.

With 3,000 connections at 15,000 transfers/s, no function of `sql/session` exceeded 0.6% of the server's
samples and the kernel had 66%, so this path was not tuned further.
