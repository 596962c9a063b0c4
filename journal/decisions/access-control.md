# Access rules, delegated roles and the audit of data access

## Access rules

The format is PostgreSQL's, so that existing files and auditors' checklists apply. Those files usually have `local` lines, which are therefore accepted and match nothing.
Everything that would need DNS or another file is refused with its line: an ignored `reject` would grant access.

A channel of the proxy has no TLS of its own. Treating it as plaintext would break `hostssl`; treating it as encrypted would bypass that. It inherits the facts of the proxy's connection.

## ADMIN OPTION

PostgreSQL 15's `CREATEROLE` can change any role but a superuser, so the rules of 16 were chosen. They need the grantor of each membership, and a membership without privileges for a role's creator.
A superuser's plain grants stay in `granted_role_ids`, which a node of 0.3.0 reads during an upgrade; the others are in a new field.

A generator compares random statements of random roles with PostgreSQL 18. It corrected two guesses: a second `GRANT` by the same grantor does not make a membership inheritable,
and among several possible grantors PostgreSQL takes the nearest with the lowest OID.

The parser has PostgreSQL 15's grammar, which discards the `GRANTED BY` of a `REVOKE`. With the rule of 16, a superuser could then never remove a delegated grant. So it removed all of them, and the clause was ignored.
The parser now parses that clause again as part of a `REVOKE` of privileges, whose tree retains it. Without the clause, a superuser still removes every grant: an operator who revokes a role expects the access to end.

## Audited tables

| Option | Verdict |
|---|---|
| A list of names in `tallydb.toml` | A rename or a new partition escapes it |
| A storage parameter of the table | A dump would not load into PostgreSQL |
| The grants of a named role, as in pgaudit | Chosen: replicated, dumped, and changed only by audited statements |

Any privilege audits every access, unlike in pgaudit, where a grant of the wrong privilege silently records nothing. A record precedes the execution, because a client can read rows and then
avoid the statement's completion. The first version missed cascaded deletions, whose tables no plan marks as written.

Without either setting, a statement pays two tests of a pointer. Under Callgrind, the audit's inlined tests took 23 instructions for each transfer (3,670 for 161), and no audit function ran for one.

## New columns of system tables

A view stores its text, so a new column of `pg_stat_activity` changed the `*` of a view that release 0.3.0 had stored: later columns shifted, and analysis read past the view's column list.
Storing the columns in each new view would not help the old ones. So stored definitions see only the columns that 0.3.0 had.

`pg_stat_replication` first got the type `pg_lsn`, as postgres_exporter expects. A stored `flush_lsn - replay_lsn` then silently grew by a factor of 1,048,576. The columns keep their type, and `pg_wal_lsn_diff` has an overload.
