# Reading the security features

An independent model tester (security) read the access rules, client certificates, key rotation, role management, audit records and monitoring views beside PostgreSQL's source.
It then ran about 120 statements as each of seven roles (`CREATEROLE`, `ADMIN OPTION`, `REPLICATION`, three predefined roles, none) on TallyDB and PostgreSQL 18, and about 55 ways to reach an audited table.

## Found and fixed

| Defect | Cause |
|---|---|
| A certificate was accepted if its issuer's revocation list was missing or had expired, or if a revoked intermediate certificate was in the root file | GnuTLS only searches the lists that it has, and stops at the first trusted certificate. OpenSSL now verifies the chain, with PostgreSQL's flags |
| A refused certificate left no record | The handshake precedes the login |
| `TRUNCATE ... CASCADE` emptied an audited table, and no record named it | Only plans list their tables |
| A comment or constant of 16 KiB erased a query's text from its record | Only DDL was compacted before the truncation |
| A record of `SET` had its number | Only queries had their numbers replaced |
| A routine could catch the denial of `LOCK` without a record | Only plans recorded it |
| `REVOKE role` ignored `GRANTED BY` | See [access control](../decisions/access-control.md). The generator of role statements now has the clause |
| `has_table_privilege` was true for `pg_authid` | All system tables shared one list of grants |

No role gained a privilege through `CREATEROLE`, `ADMIN OPTION` or a predefined role.

## Left as it is

- Every role sees the members' addresses and positions in `pg_stat_replication`, which PostgreSQL hides. `tallydb_replication` has always shown them, and programs can depend on it.
- A role with `CREATEROLE` can state `NOCREATEDB` or `NOBYPASSRLS`, which change nothing.
- A stopping replica waits for its session's slot creation. An interruptible wait would leave a slot that no client knows. The first guess, that the primary delayed its exit, was wrong: its reproduction passed without the fix.

A rotation under load survived a kill of each of the four nodes in each of its three steps. pg_activity drew its three screens in a pseudo-terminal.

The CPU time per commit could not be compared: 50% steal left 100 to 220 commits/s. Callgrind's instruction counts do not depend on that.
