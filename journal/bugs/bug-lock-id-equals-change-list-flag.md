# A stream omitted a prepared transaction that granted a role

**Found by** an independent model tester (publishing), before the code was released.

**Symptom.** With `origin 'none'`, a prepared transaction that wrote rows and ran `GRANT role` was missing from the stream, without an error.

**Cause.** A prepare marked the id of each of its strong locks as a complete table. The flags of a change list are marks with the ids 1 to 3, and the lock of role memberships has the id 2, which is `kHasOrigin`. The database's lock, 1, likewise equals `kPassesIncompletePrepare`.

**Fix.** `ChangeList::MarkTableAsComplete` ignores the ids below the first one that a table can have, so only `SetFlag` stores a flag. Release 0.4.0 marks only tables, so no stored prepare has a false flag. A lookup in the catalog was rejected: a table that the transaction has dropped still needs its mark.

**Test.** `publishing/origin_none_omits_prepare_with_role_grant`.
