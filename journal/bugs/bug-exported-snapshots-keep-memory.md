# Exported snapshots kept their memory after the session

## Found by

An independent model tester (access).

## Symptom

After sessions had called `pg_export_snapshot()` millions of times and ended, the node stayed at 409 MB, and `CREATE TABLE` failed with 53200.

## Cause

Expired entries were erased only when the map had doubled.

## Fix

The deleter of a snapshot erases its entry. The node returns to 22 MB.

## Cost

One mutex acquisition for each export.

## Tests

`resources/exported_snapshots_keep_memory_after_session`.
