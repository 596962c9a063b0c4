# Causes of wrong results

## Problem

Reading release 0.1.0 beside PostgreSQL gave 65 minimal cases that 300 seeds of the differential test had missed. Those in the
analyzer and planner had three causes.

| Cause | Example | Options | Choice |
|---|---|---|---|
| Rewrites changed shared nodes | Folding one `UNION` branch put its constant into the other's filter, and a `DELETE` removed every row | Copy the condition for each branch; or make nodes `const` | `const`. The first fixes one of the four places that wrote to nodes. `Expression` became an alias of a `const` type, so no signature changed. Rewrites of subtrees of 16 or more nodes are memoized, because row comparisons share operands exponentially |
| Each rewrite and cache tested volatility in its own way | A lateral `nextval` was reused for an equal outer row; `EXISTS` repeated `LIMIT 10 FOR UPDATE` until it had claimed 2,000 rows | Never store volatile rows; or invalidate them per outer row | A `WITH` query must give all its readers the same rows, so the first is wrong. A counter in a slot reuses the existing test of outer slots. The preconditions are functions in `analyzer/properties.h` |
| Records were compared by key encoding | `(id, day) NOT BETWEEN ...` was true for every row | Convert the fields of all records; or fail as PostgreSQL does | Constructors are compared field by field. Operators on record values check each pair of fields. Sorts and hash tables cannot, so analysis refuses mixed field types for them |

`PlanNode` had 27 members for 20 kinds. With one payload type for each operator, a new kind does not compile until its expressions are listed.

The generators had missed these because the simple protocol turns literals into parameters, which are not folded, and because no
generated query had a side effect. They now alternate protocols, and `test_differential_rewrites.py` compares a sequence after each statement.

## Searching again

After the 65 cases, 141 statements written from a second reading found more of the same kinds: `DISTINCT ON` and ordered aggregates
evaluated a volatile key twice, `ORDER BY 2` sorted by an equal first column, `EXISTS`, `OFFSET` and constant conditions ran side
effects too often or too rarely, and `text(DISTINCT x)` ignored its clause. Two findings were defects of the fixes themselves: a
subquery shared between a select list and `GROUP BY` kept one operand for two uses, and forward references in `WITH RECURSIVE` ran a
write before its reader, which then inserted nothing. Only PostgreSQL's regression suite found the last one.

## PostgreSQL's regression suite

Each of about 43,500 statements of version 15.18 ran on both servers. The second column includes functions, views, schemas and types,
which made several thousand more statements comparable.

| Outcome | 0.1.0 | After |
|---|--:|--:|
| Same result | 17,588 | 21,067 |
| Different result | 51 | 451 |
| Accepted although PostgreSQL rejects it | 91 | 63 |
| Rejected with 0A000 | 7,770 | 8,106 |
| Rejected with another SQLSTATE | 1,353 | 134 |

| Different results | Count | Status |
|---|--:|---|
| Functions that return or parse the text of `EXPLAIN` | 402 | Our plans are our own |
| OIDs, transaction identifiers, `relfilenode`, `log_cnt`, the list of databases | 22 | Specific to a server |
| Cursors after a backward `FETCH` that only PostgreSQL ran | 19 | Caused by the comparison |
| Ties in `DISTINCT ON` or a window | 3 | Depends on the plan |
| `ROWS FROM` repeated a volatile call beside a lateral one | 2 | 0A000 since this run |
| A view's whole-row reference after `ADD COLUMN`; `to_regprocedure` of a built-in | 3 | Open |

| Wrongly accepted | Count | Status |
|---|--:|---|
| Mixed `C` and `POSIX` collations | 13 | They are one collation here |
| Limits and restrictions that TallyDB does not need: `COPY FREEZE`, new enum values, sizes, advisory locks in a prepare, `CALL` in SQL | 18 | The result is the one that the statement asks for |
| Equal types that PostgreSQL does not convert, a malformed name or unused setting, an index's operator class, a folded `1 / 0` | 9 | The same |
| Effects of statements that only PostgreSQL ran, and another victim of a serialization conflict | 7 | Caused by the comparison or the order of validation |
| Missing dependencies of views and indexes, `REINDEX`, a function's row type, a trigger's change of a later row, `plpgsql.extra_errors` | 16 | Open |

Most misleading SQLSTATEs said that a setting (520), system table (244), function (191) or system column did not exist. Lists of
PostgreSQL's names now give 0A000, and a test compares the lists with a running PostgreSQL. The 134 that remain fail safely. The
largest kinds are extreme or rare date, interval and number forms (31), relations that the suite could not create or that `LIKE` did
not find (17), wrong object kinds such as `LOCK TABLE` of a view (21), internal functions and attribute notation (25), and constants
that fail earlier than in PostgreSQL (11). Two joins exceeded the 5 s timeout in an unoptimized build.

### Every remaining difference

A later run, after the features in [schema features](../decisions/schema-features.md), compared 42,640 statements. 23,920 had the same result, 5,636
failed with 0A000, and 106 failed with another SQLSTATE.

| Different results | Count |
|---|--:|
| The text or the estimates of `EXPLAIN` | 407 |
| Windows and `DISTINCT ON` over ties or unordered rows; row order after a refused `CLUSTER` | 33 |
| `FORCE ROW LEVEL SECURITY`: the comparison's role is a superuser only in TallyDB | 21 |
| Cursors after a backward `FETCH` that only PostgreSQL ran | 19 |
| OIDs, transaction identifiers, `log_cnt`, the list of databases | 15 |

| Accepted only by TallyDB | Count |
|---|--:|
| Limits that it lacks: the size of a regular expression, grouping sets of `xid` and `bit`, a partition that a trigger creates | 4 |
| `ANALYZE` evaluates no index expression; `pg_stats` has no histograms | 3 |
| Effects of an earlier statement: a failed concurrent build drops its index, and a temporary operator was refused | 2 |
| Another victim of a serialization conflict; a trigger that changes a row which comes later only in PostgreSQL's scan order | 2 |

Another 19 results order their ties differently. 133 differ only in the OID of a user-defined type, and 6 have `text`, `text[]` or
`bigint` in place of an internal type.
