# Reading the catalog and DDL

An independent reading of `sql/catalog`, `sql/ddl` and `sql/system`. Each suspicion became a test against PostgreSQL 15 or release 0.1.0.
It found 22 defects: 17 in the first pass, 3 in a second pass over the system tables and the executor's hooks, and 2 in a third, which
created the schemas of 14 SQL scripts with each release and used them with the other. No pass has come back empty.

## Preconditions that did not hold

| # | Shortcut or retained state | Precondition | Defect | Fix |
|--:|---|---|---|---|
| 1 | Entries of a partial index | The predicate has one meaning in every release | An `ILIKE` index of 0.1.0 gave 0 of 50 rows | See below |
| 2 | A catalog row has version 1 unless it has a new field | 0.1.0 can evaluate its expressions | A new function or type in a `CHECK` was accepted before finalization | 55000, by a list of names taken from the 0.1.0 executable |
| 3 | Foreign key validation locks no parent row | Deleters enforce the key already, or wait | `ATTACH PARTITION` beside a `DELETE` left orphans | Lock the referenced table if the key is new |
| 4 | A key of a partitioned table stands for its partitions | The caller reads the partitions | A type change validated an empty keyspace and left orphans | Validate each partition |
| 5 | A deferred check looks for its row again | The row is still in the table | `DETACH PARTITION` cancelled the check | 55006 |
| 6 | The same | The key has the same bytes | So did `RENAME VALUE` | 55006 |
| 7 | Partitions follow their parent at the end of the statement | Only the final definition matters | `ADD x DEFAULT 5, ALTER x SET DEFAULT 6` with a rewrite stored 6 | Follow after each new column |
| 8 | A rewrite uses the rules of `INSERT` | Evaluating them again has no effect | Generated values changed, and one role's functions ran as another that renamed a label | Copy the values; check only after a type change |
| 9 | Dependencies are locked at the end of the statement | The type is as it was during analysis | A default with an old label or layout, or against a new domain constraint | 40001 |
| 10 | Only a newly referenced object is locked | One use protects the others | `RENAME VALUE` missed a new array column | Lock for each new use |
| 11 | Stored text selects fields by name | No field is renamed | Exchanging `debit` and `credit` changed views, checks and indexes | 0A000 |
| 12 | Routines do not pin a row type | Nothing stored reads their results | A view over a function returned other columns | 0A000 |
| 13 | Labels are renamed by text replacement | No match starts inside a string | Renaming `a` broke the constant `x'a` | Replace whole tokens |
| 14 | An index calls no user-defined function | Nor does a cast | A later domain constraint made `DELETE` fail | 0A000 |
| 15 | `SESSION_USER` is the current role | There is no `SET ROLE` | The wrong role became the owner | Resolve it; it cannot be dropped either |
| 16 | `OWNER TO` checks the object's schema | The object is in a schema | No check for a schema or the database | 42501 |
| 17 | A resolved role exists | It is not `PUBLIC` | Default privileges of role 0 | 42704 |
| 18 | Referential actions run as the current role | They call no user-defined function | A child's `BEFORE` triggers and checks got the privileges of the parent's writer | Run as the child's owner |
| 19 | A partition's inherited parts are removed directly | Nothing depends on them | A view outlived the key that its `GROUP BY` needs | `DropObjects` |
| 20 | Every `DROP` follows dependencies | `DROP ROLE` does too | A `regrole` constant outlived its role | 0A000, as in PostgreSQL |
| 21 | Stored type names resolve as new ones do | 0.1.0 checked their schema | A default with `::public.text` failed after the upgrade | Unbound names are built in |
| 22 | The list of number 2 | Only names are new | Field selections, rows as arguments and a new overload failed in 0.1.0 | 55000. The test is syntactic, so it can miss others |

Three known defects were fixed too: `LIKE` and `PARTITION OF` resolved to the new table, `ONLY ... ADD PRIMARY KEY` ignored the `NOT NULL` of
partitions, and conflicting explicit collations were accepted.

Number 2 was fixed from reading alone; the others were reproduced first. The generator in `test_differential_schema_changes.py` covers
4, 7, 8, 11 and 12, and found 4, 7 and 11 with its first three seeds. The others have fixed tests.

## Preconditions that hold

| Shortcut or retained state | Precondition | Evidence |
|---|---|---|
| A transaction's changes apply to any later catalog | Each changed object and new name has a lock that conflicts with itself, also in a prepare | Tested through a failover |
| Savepoints copy the list of changes | Dropped keyspaces and counters are in that list | Generator |
| An unbound function name is built in | Stored text never searches `public` | Tested with a later overload |
| A new partition does not lock the referenced table | A deleter that waited for a row reads the current partitions | Tested |
| An unfinished concurrent build | Its index is invalid, and `REINDEX` replaces the keyspace | Tested through a failover |
| The cache reuses unchanged objects | All removals precede all additions; `Put` rebinds the users of a type | Reading |
| Catalogs are shared by search path | The path includes the denied schemas, and is resolved again for each role and version | Reading |
| Sequence ranges | A range belongs to one epoch and one counter | Reading |

## Partial indexes of 0.1.0

- A note that tells users to drop the index enforces nothing.
- `indisvalid = false` would make `pg_dump` omit the index, and stop `ON CONFLICT` from using it.
- Refusing writes until `REINDEX` would stop a ledger in the middle of a rolling upgrade.
- Chosen: an index records whether it was built after finalization. If it was not, writers evaluate it with ASCII letter case, and plans
  skip it if its predicate has a construct whose result changed. Skipping alone is not enough: a writer with Unicode rules would not find the old entries,
  so a unique index would admit duplicates.

The old `hashtext`, regular expressions, row comparisons and subscripts are not kept, so a unique index with one of those still admitted a
duplicate of an older row. Now a primary compares such an index with its table, prepared rows included, before the first test for a duplicate in
its epoch, and refuses the write only if they differ. Unique indexes therefore no longer keep ASCII letter case. The result cannot be stored,
because a primary of 0.1.0 can follow. The comparison is that of `tallydb verify`, which compares a sum of checksums of the expected entries with that of the stored
ones, so it reads each keyspace once and in order, where a lookup for each row would read at random.
