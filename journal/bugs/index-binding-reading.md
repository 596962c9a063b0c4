# Reading the bindings of function indexes

An independent model tester (indexes) read [the bindings](../decisions/index-bindings.md) before release 0.4.0, listed the precondition of each shortcut, and ran
29 scenarios on the new build and on release 0.3.0. Most finds were regressions, and most needed objects of two roles, with which the generator never started.

## Fixed

| Shortcut | Unchecked precondition | Result | Reproduction |
|---|---|---|---|
| The owners are computed after the traversal | They make no further overload visible | Missed row, duplicate | `overload_hides_callees_of_other_owner` |
| The path is stored as text | The table's schema keeps its name | Duplicate | `renamed_tenant_index_calls_public_function` |
| A digest omits later columns | No function uses the row type | Missed row, duplicate, as in 0.3.0 | `added_column_changes_row_type_in_index` |
| The digest of dynamic SQL omits other owners outside the path | Queries cannot see them either | Missed row | `query_reads_index_with_hidden_dynamic_callee` |
| The finalization tries every schema | No other role has created a namesake | That role's function ran as a superuser, and the index was bound to it | `finalization_runs_third_role_function` |
| The finalization gives an empty table the first path | No open or prepared transaction has a row | Missed row, duplicate | `finalization_ignores_first_prepared_row` |
| Only usable schemas extend a binding | `GRANT USAGE` precedes the index; in a dump it follows | 42883 for each write | `restored_function_index_refuses_writes` |
| Only an undefined name accepts another owner | A visible overload fits the call | 42883 for `CREATE INDEX` | `index_refuses_overload_of_other_owner` |
| The kind of a statement shows whether it writes | No `EXECUTE` or `WITH` | 55000 | `indirect_write_precedes_index_rebuild` |

Planning also computed the digests for each partition. With 1,000 partitions, a new query on the primary key took 10.6 ms, against 0.7 ms in release 0.3.0.
Skipping equal bindings gives 1.1 ms. These are single runs on a loaded machine.

## Second reading

Another model read those fixes, and ran ten scenarios. It also closed `dynamic_sql_cannot_call_other_owner` and `plpgsql_index_refuses_overload_of_other_owner`
with a refusal, and fixed `finalization_ignores_prepared_row_of_other_path`.

| Shortcut | Precondition | Result |
|---|---|---|
| The commit infers a schema's rename | The schema is committed, is renamed once, and still has the table and all its partitions; the index is not partitioned | Duplicates in six scenarios. Fixed: `index_path_misses_schema_rename`. A rollback to a savepoint was right |
| A substituted object has a user-defined namesake | It overloads no built-in function | With the new refusal, the finalization adopted and ran it. Fixed: `finalization_runs_overload_of_builtin_function` |
| Only `EXECUTE` and `WITH` contain a write | No `EXPLAIN ANALYZE` | 55000. Fixed, also for a write in `CREATE TABLE AS` or `COPY`: `explained_write_precedes_index_rebuild` |
| Only an empty table needs its writers | Committed rows distinguish the paths | Fixed: `finalization_ignores_open_writer_of_other_path` |
| A schema without `USAGE` can define a name | Its owner is the intended one | Not tested |
| Equal bindings and owners of partitions give equal digests | A digest reads nothing else of the table | Holds by reading |

## Open

| Reproduction | Why it is not fixed |
|---|---|
| `finalization_disables_index_with_writer_time_zone` | The writers' settings are not stored. Entries of another time zone cannot be told from entries of a dropped callee |

Each transaction with DDL checks every binding, and each check lists every schema. With 900 tenant schemas that have one function index each, `CREATE TABLE` took
61 and 68 ms, against 22 ms in release 0.3.0. A third role's overload in the path makes the owner's `DROP FUNCTION` of the last visible one fail with 2BP01.

## No find

Cached plans, constant folding, calls with two paths in one statement, `ON CONFLICT`, cascades, deferred keys, `REFRESH`, prepared DDL at SERIALIZABLE, dumps with
pgcrypto and pg_trgm, and tenant indexes of 0.2.0 and 0.3.0 before and after the finalization. Release 0.1.0 refused that setup with 0A000.

One run on three nodes had six writers (plain, `ON CONFLICT` and prepared, each with a credit of one busy row) and a reader on each node. It covered a rolling upgrade
from 0.3.0, the finalization, two sessions with DDL on callees, partitions and `CONCURRENTLY`, and three kills of the primary. All 29,360 acknowledged rows were on each
node, without a duplicate, and all 67,719 lookups were right. Of 307 DDL statements, 123 failed with 40P01; each of those rebuilt indexes of two tables that every writer changed.

## Deadlocks of rebuilds

A second independent model tester (documentation) compared those deadlocks with release 0.3.0. Two tables had an index with the same callee. Each of seven kinds of writer
transaction ran on four connections beside 20 statements of each kind below. No writer failed. DDL failed only when the writers used the newer table before the older one:

| DDL | 40P01 in release 0.3.0 | With bindings |
|---|--:|--:|
| Replacing the callee | 20 | 20 |
| Creating or dropping an overload that the call selects | 0, because it rebuilds nothing | 20 |
| The same for an overload with a type that the call cannot select | 0 | 19 |
| An overload with another parameter count, an equal replacement, or a function without an index | 0 | 0 |

`LOCK TABLE` in the writers' order, before the DDL, avoids the deadlock.

## Changed tests

| Test | Verdict |
|---|---|
| `tallydb_index_callees.sql`, `tallydb_index_search_path.sql`, `tenant_replacement_skips_only_unrelated_index` | As strict: where a refusal became a success, a later insert checks the keys |
| `tallydb_owner_privileges.sql` | It detected the caller's code running, but not a wrong key. It now checks the key |
| `test_function_index_migrations.py` | Weakened: it accepted refused writes whenever another role owned any function. It now fails if a transaction stops the writers while queries work. Eight new seeds start with several owners, and four of them fail without the fixes |
