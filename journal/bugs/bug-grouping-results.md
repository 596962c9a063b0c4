# Grouping sets and outer aggregates gave wrong results

## Found by

An independent model tester (queries).

## Symptom

`queries/outer_aggregate_reduces_left_join`, `queries/exists_ignores_empty_grouping_set`,
`queries/expanded_expression_matches_key_of_other_grouping_set`.

## Cause

Rewrites lost what the query had written. The slot of an enclosing query's aggregate lay among the slots of a `FROM` item, `EXISTS` removed
the grouping with its empty set, and a part of the expansion of `NULLIF` matched a key.

## Fix

A subquery that adds an aggregate to an enclosing query is analyzed again, so that the slot precedes it. `EXISTS` keeps grouping sets.
Synthesized nodes match no key of a grouping set.

## Failed attempts

Repeating only a successful analysis left the false 42803, which the first analysis reports.

## Cost

Such a subquery is analyzed twice. Speed: not measured.

## Tests

`grouping_keys.sql`, and the reproductions.
