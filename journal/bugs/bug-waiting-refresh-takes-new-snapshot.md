# A REFRESH that has waited for another one reads a new snapshot

## Found by

A model's audit of the differences from PostgreSQL that the manual listed.

## Symptom

A `REFRESH` waits for a transaction that has updated a table and refreshed one of its sources. It then sees both changes. PostgreSQL sees the refreshed
source, but the table as it was before the wait.

## Cause

A refresh replaces the source's keyspace, which the earlier snapshot cannot read. At `READ COMMITTED`, `FillMaterializedView` then takes a new snapshot.
PostgreSQL writes the new rows as visible to every snapshot.

## Fix

In release 0.3.0: None. The stored rows are those of a `REFRESH` that starts after the commit.

Since 0.4.0: the manual promises that result, and the test requires it.

## Failed attempts

None was built. A match needs a snapshot for each table, and would store half of a committed transaction. A refusal with 40001 would fail
scheduled refreshes that overlap.

## Cost

None.

## Tests

`recorded/waiting_refresh_takes_new_snapshot`.
