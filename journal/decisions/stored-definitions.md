# Stored definitions across releases and dumps

## Problem

A definition is SQL text that each statement analyzes again. Reproductions showed three consequences:

1. A correction of an implicit cast changes every stored definition, so an index misses its rows. Release 0.3.0 therefore kept the casts of 0.2.0
   in all definitions, and a new view of `NULLIF(date, timestamp)` differed from its own query (6 reproductions).
2. The printer had no name for an ambiguous column. It replaced a widened table with a subquery, which has no primary key for `GROUP BY` (2).
3. Some names were stored unbound, and no upgrade repaired old text or an old column type (5).

## Which casts a definition gets

| Option | Result |
|---|---|
| Store analyzed trees | Not built. Analysis expands `IN`, `BETWEEN` and `NULLIF`, and no printer of analyzed queries exists |
| Current rules for all | A prototype passed 5 of the 6. It changes the keys of existing indexes |
| A comment in the text | Not built. It would show in `pg_index` and error messages, and every rewrite would have to keep it |
| A field that marks every new definition | Not built. An old and a new check with equal text would be unequal, so `ATTACH PARTITION` would fail after each upgrade |
| A field that is set only if the rules matter | Chosen |

The analyzer calls `UsesVersion2Conversions` only where the rules differ, and the call marks the definition that DDL is checking. Equal text and equal marks thus mean equal
results. Release 0.3.0 would ignore the mark, so a marked definition fails with 55000 before finalization; no other is affected. A column's type change keeps the old
rules of an expression only if it depended on them before. A dump has no mark, so a restored definition has PostgreSQL's results, and its indexes are built with them.

The current rules convert literals and arrays to domains, which indexes and generated columns refused. They now ignore the volatility of domain constraints, as PostgreSQL does.
PostgreSQL never computes the key of a deleted row, but TallyDB does, so a later constraint could have made a row undeletable. Old rows therefore use a copy of the expressions without these checks.

Wrong guess: that `ON CONFLICT` only had to try both rules. Release 0.3.0 stored `fees @> '{2.001}'` as `'{2.00}'::numeric[]`, which neither produces, and
`finalization_keeps_stored_definitions` got 42P10. The comparison now omits domain checks and domain types.

## Views after `ADD COLUMN`

No reference can use an ambiguous name, so such columns get generated aliases without a change of any reference. Every star then expands, with `AS` for the old names.
An ambiguous `USING` column is printed as its cast or `COALESCE`. The whole row of a join or a renamed subquery becomes a scalar subquery with the old field names.
This replaces the additional group keys and the grouping of `json` by its text.

110 combinations of `FROM` clauses and select lists restore into TallyDB and PostgreSQL 15 with PostgreSQL's rows. The first version failed 5 of them, because it recognized a
widened table by its old columns, and one table had none.

## Old text

Finalization analyzes each definition under its own rules, and stores the names, object constants, enum labels and key dependencies that it finds. It binds no other literal, because that would
freeze a `'today'` of release 0.1.0. The former name of a sequence has no object to bind, so the printer casts it through `text`, which also works before finalization.

Wrong guess: that a `ROWS FROM` view of 0.2.0 broke only at a rename. It was unreadable from its creation, because its column was named by the routine's OID. The analyzer now uses the routine's name.

Finalization scans each table with a `character(1)[]` column once, and again after a restart if all its rows fit. The time of these steps was not measured.
