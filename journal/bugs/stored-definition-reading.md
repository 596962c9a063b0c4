# Search of the conversion rules, the definition steps of finalization and dumps

An independent model tester (definitions) read the code of [this decision](../decisions/stored-definitions.md), and tested each precondition that it does not check.
PostgreSQL 15 and release 0.3.0 were the controls.

## Finds

All come from one change: indexes and other definitions now contain the checks of domains.

| Precondition | Result | Fix | Reproduction |
|---|---|---|---|
| Only an index whose text names a routine runs one | A superuser's `REINDEX` or `CREATE INDEX` ran the function in a domain's constraint as the superuser | An index with a domain check also runs as the table's owner | `access/index_runs_domain_check_as_caller` |
| Such an index needs no session, and accepts its old rows | `tallydb verify` failed on an intact node, and got SIGSEGV if the constraint called a function | It omits the checks | `cli/verify_fails_on_index_with_domain` |
| A stored literal satisfies the current constraints | After `ALTER DOMAIN ... CHECK (VALUE <> 'old') NOT VALID`, a check or predicate with `tags @> '{old}'` failed every insertion | The literal operand of a comparison has no check at run time | `types/later_domain_constraint_rejects_stored_operand` |
| The same, outside a comparison | The same for an index on a concatenation | A marked definition does not repeat the check of its DDL | `types/later_domain_constraint_rejects_stored_key_literal` |

An unmarked definition keeps its check outside comparisons: earlier releases stored defaults without one, so its removal would admit invalid rows. PostgreSQL never repeats it.

`test_random_changes_of_domain_constraints` generates the third kind: 64 of 100 seeds failed before the fix, and none after it. Its first version still failed 17 after the fix, because of
PostgreSQL, which caches an index expression without its check while the domain has no constraint. The generated domain now always has one.

## Without a find

A schema with enums, domains, partitions, generated columns, policies, a trigger and nine views was written by each release on four nodes; 0.1.0 accepts only its plain tables.
Finalization ran under four inserting clients with an open prepare. Another prepare held a lock on one table, and the primary was killed while the command waited. In six runs, no
acknowledged row of 3,200 to 5,200 each was lost, and no other appeared. The upgraded and the restored definitions gave the old results, except for the documented type of a restored `NULLIF`.

A comparison of the statements before and after the splits of `StatementScope`, `StatementBuilder` and `SessionContext` showed no regression.

## Remaining differences

- Before finalization, a new view that joins `varchar` and `text` with `USING` fails with 55000, even an inner join without grouping.
- An `UPDATE` that assigns an indexed column its old value fails with 23514 if the key violates a later constraint of a domain. PostgreSQL skips the index in a heap-only update.
  Release 0.3.0 refused such an index with 42P17. See `types/later_domain_constraint_rejects_unchanged_index_key`. It stays open: PostgreSQL's
  result depends on the free space of the page, and a comparison of the old and new inputs would add work to every update of an expression index.
- A default or view failed with 23514 if its array or row literal violated a later constraint. A new column default, view or materialized view now gets the mark (`MarkCheckedLiterals`;
  `types/later_domain_constraint_rejects_{default,view}_literal`). An existing one keeps the check until it is defined again, and so does the default of a domain or parameter.
  A check or index gets no such mark: it would then differ from an equal one of 0.4.0, and `ATTACH PARTITION` would fail (`types/later_domain_constraint_rejects_check_literal`, open).
  An independent model tester (SQL) found that the mark was missing if the domain had no constraint yet, and that `ALTER COLUMN TYPE` removed it. Now each literal that contains a domain is
  recorded, and `RebindExpressions` keeps the mark (`types/later_domain_constraint_rejects_new_default`).

Not tried: DDL that an earlier release has prepared, and the duration of finalization on a large catalog.

Open, and expected to fail: `types/later_domain_constraint_rejects_parameter_default`. A later constraint of a domain still rejects the literal in a parameter's default.
