# Replication commands and zone changes have no audit record

## Found by

Independent model testers (access and operator).

## Symptom

With `audit_superusers`, `DROP_REPLICATION_SLOT` had no record. Neither had `member set-zones`, nor the abandonment of a repository.

## Cause

A replication command is no parsed statement, and the two administrative methods were missing from the list.

## Fix

Each writes its record.

## Cost

A node's own registration of its archive has a record too.

## Tests

`access/audit_omits_replication_commands`, `access/audit_omits_zone_change`.
