# Layers of the SQL component

**Problem.** `sql/` was one library of 83,000 lines, in which ten pairs of directories included each other. After `names/`, `tree/` and
`deparser/` had been separated, 20 `#include` lines and 21 symbol references still pointed upward.

## Enforcement

Separate static libraries enforce nothing: all share the include root `src/`, and mold resolves a symbol from any archive.

| Option | Result |
|---|---|
| An include root of symbolic links for each layer | Not built. Diagnostics and `__FILE__` would name paths in the build tree, and it checks no symbol |
| A test link of each layer against the lower ones | Not built. It needs 19 more links, and checks no header |
| `scripts/check_layers.sh`: `grep` and `nm` before the link of `tallydb` | Chosen. Check and link together took 1.7 s (one run on a busy machine). It also covers the order of the components |

A check of `#include` lines alone would have missed six references: `functions/registry.h` declared functions that `system/` defined.
With one `#include` and one call planted in `regex/`, the build stopped with:

```
error: sql/regex/similar_pattern.cc includes sql/catalog/available_extensions.h from a higher layer
error: sql/regex refers to tallydb::sql::InstallSystemObjects() from the higher layer sql/system
```

Unity batches were already formed within each directory, so the division itself adds no compilation unit.

## The cycles

Most ended when a declaration moved down. Constant folding went into the analyzer and not below it, because it inlines functions and so
analyzes their bodies. Three cycles are inherent, and got an interface that is not called for each row:

| Cycle | Interface |
|---|---|
| Name lookup needs the system tables and functions, which need the analyzer and the executor | Two factories, installed before `main`. A call in `Database::Create` would come too late for unit tests and tools that resolve names without a database |
| A routine call compiles PL/pgSQL, which calls routines | `RoutineHost` holds a `PlpgsqlCompiler` |
| The analyzer binds a transition table, which the executor stores | `RoutineCaller::OpenTransitionTable` |

The OIDs of built-in functions depend on the order of their overloads, and users can store them. `pg_proc`, `pg_operator`, `pg_class`, `pg_type`,
`pg_cast` and `pg_aggregate` had identical rows before and after the change.

## Classes

`StatementScope` owns a `StatementReader` and a `StatementRowLocker`. A chain of base classes would have changed no caller, but would have left
all methods on one object. 200 seeds of the transaction simulator gave identical counters before and after. The speed was not measured.
