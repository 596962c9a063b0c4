# PostgreSQL runs a table owner's functions as a superuser during a migration

**Found by** a model developer, by reading.

**Symptom.** The copy of the schema, the subscriptions of version 15, the creation of a `NOT VALID` check after the copy, and the creation of a trigger on a partitioned table ran such functions as a superuser.

**Cause.** DDL evaluates constant calls and the checks of a domain in a literal, as does the loading of a partition key. Version 15 applies changes as the owner of the subscription.

**Fix.** The DDL runs with inert functions and domains, the subscription gets a role that is no superuser, and a partition key with such a function is refused.
[The decision](../decisions/migration-privileges.md#code-that-postgresql-itself-runs) has the options, the cost, and what remains.

**Test.** `migration/postgresql_runs_owner_code_as_superuser`.
Still open, and expected to fail: `migration/subscription_of_postgresql_15_shares_owners`.
