# A statement that commits closed its portal

## Found by

An independent model tester (client record).

## Symptom

After a `CALL` that commits, or `REINDEX CONCURRENTLY`, the portal no longer existed. In PostgreSQL a second Execute gives 55000, and reuse of the name 42P03.

## Cause

Execute closed every finished portal whose command had ended a transaction.

## Fix

`ShouldKeepOrphanedPortal` keeps the portal of a command that commits internally until the next commit or rollback.

## Failed attempts

None.

## Cost

The name of such a portal is in use until Close or Sync.

## Tests

`record/committing_statement_closes_its_portal`.
