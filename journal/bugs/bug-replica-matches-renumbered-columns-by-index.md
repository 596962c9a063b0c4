# A replica applies the grants of another column after `ATTACH PARTITION`

## Found by

An independent model tester (schema). The second case came from reading the fix.

## Symptom

An open transaction on a replica read a column after its `REVOKE`, or with the grant of its neighbor.

## Cause

The snapshot's columns were matched with the latest ones by index. The attachment had moved them, and had recorded a moved column as dropped, with its grants of that time.

## Fix

A renumbering records no drop, and no column grant carries across it, so the reader gets 40001. A rewrite resets the layout and hides the renumbering; then the names must match too.
Matching by stored position was rejected, because a rewrite changes positions.

## Cost

A reader with only column privileges also gets 40001 after both a rename and a rewrite.

## Tests

`ddl/replica_ignores_column_revoke_after_attach`, `ddl/replica_applies_grant_of_renumbered_column`.
