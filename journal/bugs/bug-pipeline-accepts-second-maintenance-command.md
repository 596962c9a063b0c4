# A pipeline accepted a second maintenance command

## Found by

An independent model tester (client record).

## Symptom

`VACUUM` succeeded directly after `VACUUM` or `REINDEX CONCURRENTLY`, without Sync between them. PostgreSQL gives 25001.

## Cause

PostgreSQL continues the pipeline in the last transaction of the first command. Here that transaction has committed.

## Fix

`PortalTable` records such a command until the next commit or rollback, and `RequireNoTransaction` then fails. A command that ends no
transaction internally, such as `DROP INDEX CONCURRENTLY IF EXISTS` of a missing index, is not recorded.

## Failed attempts

None.

## Cost

Such a pipeline needs Sync between the commands.

## Tests

`record/pipeline_accepts_second_maintenance_statement`.
