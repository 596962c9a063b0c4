# A replica applies the grants of another column after `ATTACH PARTITION`

## Found by

An independent model tester (schema). The second case came from reading the fix.

## Symptom

An open transaction on a replica read a column after its `REVOKE`, or with the grant of its neighbor.

## Cause

The snapshot's columns were matched with the latest ones by index. The attachment had moved them, and had recorded a moved column as dropped, with its grants of that time.

## Fix

A renumbering records no drop, and its columns are matched by their stored positions. A rewrite resets the layout and hides the renumbering; then the index and the name must match.
A first version carried no grant across a renumbering, which gave a false 42501. An independent model tester (plans) found that.

## Cost

A reader with only column privileges is refused after both a rename and a rewrite, or a renumbering and a drop.

## Tests

`ddl/replica_ignores_column_revoke_after_attach`, `ddl/replica_applies_grant_of_renumbered_column`, `ddl/replica_denies_granted_column_after_attach`.
