# A replica refused a view after a change of owners

## Found by

An independent model tester (access).

## Symptom

An open transaction got 42501 for a view that every committed catalog permitted (`access/replica_read_fails_after_view_and_owner_change`).

## Cause

Analysis checks the owner of the snapshot's view against the latest grants of its table. It failed before [the check](bug-replica-combines-old-definition-with-new-access.md)
that reports such a combination as 40001.

## Fix

After a 42501 in analysis, `CheckRefusalIsCurrent` analyzes the statement with the snapshot's catalog, and applies that check to the tables of the result. It only
replaces one error by another.

## Failed attempts

None.

## Cost

A second analysis of a refused statement, in a transaction on a replica whose snapshot precedes DDL.

## Tests

The reproduction.
