# Binding the names in index functions

## Problem

A function body resolves its names when it runs. An index on such a function therefore changed its meaning with the writer's `search_path`, and with DDL on any
callee, type, view or schema. Thirteen reproductions showed wrong rows, duplicates in unique indexes, a third role's code running as the table's owner, or needless
locks. PostgreSQL 15 has most of the wrong results too. Release 0.3.0 guessed the callers of a replaced function with regular expressions (509 lines, and 65 more
in the partition scan), and guessed which schemas were tenants.

## Options

| Option | Result |
|---|---|
| Record or infer the path of a build, and use it only for rebuilds | Undone three times ([the attempts](../bugs/bug-recorded-index-path-regressions.md)). Writers kept their own paths, so a wrong path corrupted the index |
| Rebuild after each DDL statement | Undone: [intermediate states](../bugs/bug-rebuild-in-intermediate-state.md) of a migration failed or stored NULL keys |
| A fingerprint of every word of the bodies, which each writer must match | Prototype: of 11 reproductions, five passed, three refused and three stayed wrong. Seven of 40 passing tests got 55000. A writer with another path is refused, and so is every writer after `CREATE TABLE` with the name of a variable |
| Bind callees by OID, as dependencies | Not built. It refuses `DROP FUNCTION` followed by `CREATE FUNCTION`, which `pg_dump --clean` emits and five passing tests require. PL/pgSQL selects an overload only at run time, and a query would still compute its search key by name |
| Store the path for the writers, and a digest for each parsed name | Chosen |

The stored path makes all writers agree, so a badly chosen path cannot corrupt an index. That was once rejected because a query computes its search key with its own
path. The digests remove that objection: a query whose names select other definitions does not read the index.

## Decisions

- **DDL parses, and plans only compare.** The binding lists the names of the whole call graph. If each still has its digest, the graph is the same, so neither the planner nor a writer parses a body.
- **Digests omit identifiers.** A callee that is created again with the same definition, or moved, needs no rebuild.
- **The rebuild waits for the commit**, or for the transaction's next write statement, so a migration in one transaction has no intermediate state. A replacement still rebuilds at once, as documented earlier.
- **An undefined name changes nothing**, because it can only make a call fail. That is false with an `EXCEPTION` clause, so there the transaction fails with 2BP01, and the digests also cover privileges and domain constraints.
- **`ADD VALUE` and `ADD COLUMN` rebuild nothing.** A digest covers the members that existed at the build, unless an `EXCEPTION` clause or `enum_first`, `enum_last` or `enum_range` can observe a new label.
- **Names select only objects of recorded owners.** A lookup that would select a third role's object fails with a 42501 that no `EXCEPTION` clause catches. Adopting every overload was rejected: PL/pgSQL and dynamic SQL do not show before they run which one they need, and its code would run as the table's owner.
- **Dynamic SQL depends on everything.** Refusing `EXECUTE` would break indexes that the manual allowed. Such an index is rebuilt after any DDL on a function, view or type.
- **An undefined name can extend the path.** A dump is restored with an empty path, and a build on an empty table calls nothing. The first guess, that the builder's path suffices, would have made those tables unwritable.
- **No lock on names.** A build locks the objects that it binds. A transaction that creates an overload can still commit at the same moment as the index, or be prepared before it. Writers then get 55000 until `REINDEX`. A lock on each searched name would let any role block a build. [A later fix](../bugs/bug-overload-stops-index-writers.md) takes those locks with a timeout, and refuses a third role's overload.

## Wrong guesses

- Queries first resolved the `SET search_path` clause of a function with the privileges of the table's owner. The generator (`test_function_index_migrations.py`) found a missed row when the reader had `USAGE` on a schema that the owner lacked.
- A partitioned index first had a full binding. Updating it locked the parent, which deadlocked in three existing tests. It now has only the path.
- Dropping a callee first succeeded even if the name then selected a hidden function of another role. Queries kept working while every write failed. Five of 120 generator seeds reached a state with a hidden function and failing writes. That drop now fails with 2BP01.
- A third role's object was first skipped, so that this role could cause no outage. The index then called another overload than every query, or caught 42883, and admitted duplicates. With only the refusal, one of 16 generator seeds stopped the writers, so the owner's DDL that adds such a candidate now rebuilds the index and fails instead. A third role's own DDL still can stop them. Refusing that DDL would let any index block every overload of a name.

## Generated columns and partition keys

A partition key is a plain column, so it calls nothing. A stored generated column calls its function as the writer and with the writer's path, as in PostgreSQL.
Nothing computes its value a second time: indexes and queries read the stored one. So it cannot disagree with an index, and needs no binding.

## Earlier releases

Release 0.3.0 would ignore a binding, so none is stored before `upgrade finalize`. Until then writers use their own paths, and DDL refuses an implicit build whose result
depends on the path. The finalization tries the likely paths of each index, and binds the first that reproduces its stored keys. If none does, queries ignore the index,
and a unique one refuses writes. An automatic rebuild was rejected there: it blocks the table, and fails if the index has already admitted duplicates.

A path must also reproduce the entries in the prepare records, which the same snapshot has. Waiting for the prepares instead could take hours, and a `SHARE` lock made
writers queue behind them. If no path fits a prepare, the pass fails and is repeated: a stale unique index would refuse writes until that decision. Open writers are
awaited without a lock.

Writers that began later first kept their own paths, and a second comparison followed the binding's commit. Until then the index missed their rows and admitted
duplicates (`finalization_admits_late_writer_of_other_path`).

| Option | Result |
|---|---|
| A state in which queries and unique checks avoid the index | Not built: each lookup and insertion would scan the table for the duration of the comparison |
| Writers use the path before it is verified | Not built: a wrong candidate would corrupt an index that was right |
| A provisional binding, with which a writer computes the keys under both paths, and fails if they differ | Chosen |

The first and last 500 rows select the provisional path, so every table has one before any is scanned. One scan then confirms it, instead of two. If another
path fits instead, that one becomes provisional, and the wait and the scan are repeated. The writer cannot wait instead of failing, because the comparison can be waiting for it.

Two paths that give equal keys for all stored rows cannot be told apart. The index is then consistent under the chosen one, and queries with the other do not read it.

## Cost

Microseconds for each of 40,000 single-row inserts in one `DO` block, in three alternating runs on a fully loaded machine with 32 cores. The runs of one build differ by up to 3.

| Unique index | Release 0.3.0 | With bindings |
|---|---|---|
| On a column | 9.3, 10.2, 10.5 | 11.2, 9.2, 12.3 |
| On a PL/pgSQL function with one callee | 13.2, 12.1, 15.3 | 17.1, 14.1, 17.2 |

A write compares the digests once for each statement and function index. A table without such an index runs none of that code.

## What remains

A function that reads rows or settings is not immutable, and no digest covers that.
