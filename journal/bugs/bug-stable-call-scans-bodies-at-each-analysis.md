# Each analysis of a `STABLE` call scans the text of its callees

## Found by

An independent model tester (plans), in the fix for [exported snapshots](bug-stable-function-cannot-export-snapshot.md). No release had it.

## Symptom

With 40 KB of callees, a statement without a cached plan took 555 microseconds instead of 24.

## Cause

The search for `pg_export_snapshot` followed the call graph at each analysis.

## Fix

The catalog counts the routines whose text contains that name, and the search runs only if there is one.

## Cost

A database with such a routine still has the search.

## Tests

`queries/stable_call_scans_bodies_at_each_analysis`.
