# A repeated analysis counted a WITH reference twice

## Found by

An independent model tester (sqlcheck).

## Symptom

22P02 for a row that a condition excludes: `sqlcheck/outer_aggregate_prevents_inlining_of_with_query`. Release 0.2.0 passes.

## Cause

`AnalyzeAfterOuterAggregates` kept the references of its discarded first analysis, so the query was materialized.

## Fix

It restores the reference counts before the second analysis.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.
