# `start` accepts an owner without `USAGE` on its schema

**Found by** an independent model tester (migration).

**Symptom.** The first copy of PostgreSQL 18 failed after `start` had changed both sides.

**Cause.** That copy resolves the table's name as its owner, and the check covered only the privileges on the table.

**Fix.** `start` refuses such a table for a target of version 16 or later, and names the grant.

**Cost.** None.

**Test.** `migration/start_accepts_owner_without_schema_usage`.
