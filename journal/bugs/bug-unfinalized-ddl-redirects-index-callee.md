# DDL before the finalization leaves a function index stale

## Found by

An independent model tester (upgrade). It was a known issue of release 0.4.0.

## Symptom

At format version 3, a renamed schema, a new overload, or a callee that was dropped and created again made a unique index admit a duplicate.

## Cause

Release 0.3.0 would ignore a [binding](../decisions/index-bindings.md), so none is stored, and only a replacement rebuilt an index.

## Fix

A rebuild would have to guess the writers' path, which [failed three times](bug-recorded-index-path-regressions.md). So the transaction fails with 55000, and names `upgrade finalize`. At the point at which bound indexes are updated, it compares
for each name in the index's functions what every schema offers before and after. Equal definitions, replaced routines, names that were undefined and empty tables pass.

As in release 0.3.0 and PostgreSQL, a writer with another `search_path` can still select another callee until the finalization, which detects that. A refusal of those writers would stop a rolling upgrade's traffic.

## Cost

At format version 3, each transaction with DDL parses the functions of these indexes. It was not measured.

## Tests

`ddl/unfinalized_group_leaves_index_stale` and `ddl/unfinalized_group_accepts_redirected_callee`.

Open, and expected to fail: `ddl/unfinalized_writer_of_other_path_stores_wrong_key` shows that a writer with another path still stores a duplicate before the finalization. Format 3 cannot record a path.
