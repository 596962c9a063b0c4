# The access to a dropped object on a replica

## Problem

A replica takes no locks, so an open transaction can read a table that the primary has dropped. It applies the latest grants, but the latest catalog has none for that table.
`REVOKE` followed by `DROP` therefore [restored the access](../bugs/bug-replica-keeps-access-to-dropped-object.md).

## Options

| Option | Result |
|---|---|
| Refuse every dropped object | Built and undone: `pg_dump` failed when a partition was dropped |
| Count revocations in the owner's role | Built and undone: a prepared `REVOKE` kept that row's lock, and unrelated revocations failed reads |
| Keep dropped objects, or the grants of dropped columns, in the catalog | Not built. Every reader of the catalog, such as `DROP ROLE` and `pg_attribute`, would have to skip them, and each version would load them |
| A record under the object's OID | Not built. Finding the expired records needs a scan of all, or a second key |
| A record under the time of the drop and the OID | Chosen |

## Design

The record is the definition directly before the drop, so it includes a `REVOKE` of the same transaction. The checks for live objects run on it unchanged.
No two transactions write the same key. A replica scans from the newest record until it has found each object that its snapshot has and the latest catalog lacks.

A transaction that writes records also deletes up to 64 more expired ones than it writes. It skips locked records, so a prepared drop delays no other.
The clock only selects what to delete, and a missing record causes a refusal. So a wrong clock cannot grant access.

Temporary objects have no records. Before format 4 nothing has one, so an ordinary role's dump on a replica can get 40001 during a rolling upgrade.

## Wrong guesses

- The first version looked up only the columns that a live table had lost. A column that was dropped before its table then lost its grants
  (`access/replica_read_fails_after_drop_without_revoke`).
- The reproduction for the undone count expected 40001 after `REVOKE` and `DROP`. With the last grants known, the result is 42501, as without the drop.

## Cost

A statement whose snapshot has the latest catalog runs none of this. Speed was not measured.
