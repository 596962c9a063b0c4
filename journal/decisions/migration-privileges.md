# The privileges with which `migrate` accesses tables

Three testers in turn made the command run a table owner's code as a superuser: a check, a cast, and an index function. Each earlier fix had removed one statement.

| Option | Result |
|---|---|
| `SET ROLE` | Rejected. A function can reset it |
| A session of the migration's role | Rejected. It reads every table, exists only on the publisher, and `pg_hba.conf` need not admit it from the command's host |
| A `SECURITY DEFINER` function of the owner, and a rollback | Chosen for reads of PostgreSQL. The rollback undoes settings and temporary objects. The owner could alter the function, so each is called once |
| The same for the cleanup, which commits | Failed in a trial on both servers: a deferred trigger ran as the superuser at the commit |
| The refresh of a materialized view of the owner | Chosen for the cleanup. Both servers, and release 0.4.0, refuse a deferred trigger there |

A group has no casts or operators of users, so it is enough for a read that the name still means the locked table, and not a view.

## The statements

| Statement | Runs as |
|---|---|
| `CheckPublishedTable`, `CheckOtherMigrations`, `ListConstants`, `RankConstants`, `CheckTargetHasNoMigratedRow`, the `NOT VALID` test of `CheckStart`, `CheckForeignKeys`, `ReportStayingRows`, `RecoverSequences` | The owner, through `QueryUserTables` |
| The ranges and the digests of a comparison | The owner, through `FormatReaderFunction` |
| The deletes and the checks of the cleanup | The owner, through `FormatOwnerScript` |
| The filter in the fence | The writer |
| `is_refused`, the fence of whole tables, `refuse_truncation`, `fence_sequences` | The operator. They read no row |
| `ReadSequence`, `FenceSequences` | The operator, after a statement that locks the sequence and fails for a view |
| `SelectStayingSeries` | The operator. It evaluates the filter for a `bigint`, and reads no table |
| `CheckRowFilter`, publications, triggers, `LOCK TABLE` | The operator. They plan no query |
| `CopySchema`, `RestoreDeferredChecks` | The operator, within `FormatDdlGuard` |

If the tables of a statement have several owners, or the owner cannot access all rows, a role that exists only in that transaction replaces the owner. It has privileges on only those tables.
A group has no `BYPASSRLS`, so that role failed the cleanup of a random migration (seed 11) at a foreign key between two owners. There, such a query now runs as the operator,
with an empty `search_path` and after a check for views, and such a delete disables row security until its end.

In the cleanup on PostgreSQL, the role also gets `USAGE` on the schemas that all owners can use, including the owners of partitions, so no owner's code gains a privilege.
The reads do not get it: the parallel transactions of a comparison would wait for each other's `GRANT`.

## Code that PostgreSQL itself runs

| Option for DDL | Result |
|---|---|
| Refuse each definition with a user's function | Rejected. Such checks and indexes are ordinary |
| Make each function `SECURITY DEFINER` during the copy | Rejected by reading. A function can alter itself, or set the session's `search_path` |
| Replace the bodies and the domains' checks in the catalogs, within the transaction | Chosen. The tables are empty and no folded value is stored, so the results do not matter. A domain's check needs no user's function: it can call `query_to_xml` |

| Option for a subscription of version 15 | Result |
|---|---|
| Refuse tables with users' functions | Rejected. An owner can add a check on any later day |
| A member of all owners | Failed. [One owner's function took the objects of another](../bugs/migration-applier-role-changes-owners.md) |
| A role with privileges on only the tables | Chosen for several ordinary owners. `TRUNCATE ... RESTART IDENTITY` needs the sequence's owner, and a function can need the owner's other privileges |
| A member of the only ordinary owner, with grants on the tables of superusers | Chosen otherwise. Either role gets the subscription as a superuser, and loses that attribute in the same transaction |

The owner of a subscription can change its address, and the server would connect there as its own system user. So an event trigger refuses that role's DDL.
The first version broke a migration from such a follower, whose dump had the trigger's owner and the grants. `CopySchema` now omits those lines.

A partition key is evaluated again after each invalidation, so loading it first as the owner would not help. `start` and `cutover` refuse a key with a function of an ordinary role, [also under the locks of each row trigger](../bugs/migration-partition-attached-during-cutover.md).

## What remains

For a trigger, the temporary role gets [only the privileges that all owners have](../bugs/migration-cleanup-of-mixed-cycle-fails-in-trigger.md).

With several owners, the subscription of version 15 lets each one's functions use the migrated tables of all (`migration/subscription_of_postgresql_15_shares_owners`).
One subscription has one role, and several would apply a transaction in parts. That role needs `SELECT` for each update, and version 15 refuses to apply under a policy, so neither can narrow its reads.

These stay open. The first has the reproduction `migration/first_copy_runs_index_function_as_reader`:

- A subscriber's first copy queries the source as the migration's role, which is no superuser but reads every table. PostgreSQL folds the constant calls of an index in that query. A group sends one also for a table without a filter.
  Grants on only the migrated tables were rejected by reading: the function could still read those of other owners, and use the role's `REPLICATION`. `COPY` without a query plans nothing, but has no key range or filter.
- The owner of a schema can [exchange it for another](../bugs/bug-schema-exchange-during-migration.md) between the identification of a table and the query.

## Cost

The cleanup of an ordinary owner's table fires deferred triggers after each `DELETE`. If one then fails, the script changes nothing.
On version 15, `TRUNCATE ... RESTART IDENTITY` of a table stops the subscription if another ordinary role owns a migrated table.
A comparison has a transaction id on PostgreSQL, so the creation of another slot waits for it.

| `compare` from PostgreSQL 15, three consecutive runs on a loaded machine | Before | After |
|---|---|---|
| 1,000,000 rows | 0.89, 0.88, 0.95 s | 1.15, 1.26, 1.35 s |
| 600 empty tables | 1.54, 1.43, 1.63 s | 2.59, 2.45, 2.64 s |
