# An owner takes the objects of another through the applier role

**Found by** an independent model tester (migration).

**Symptom.** In the subscription of PostgreSQL 15, a check function ran `REASSIGN OWNED` and set the passwords of another owner and of the applier role.

**Cause.** The role was a member of all owners, each role can set its own password, and no event trigger fires for these statements.

**Fix.** With several ordinary owners, the role gets privileges on the tables and no membership. It has `VALID UNTIL '-infinity'`, which it cannot change, so no password admits it.

**Cost.** With several ordinary owners, `TRUNCATE ... RESTART IDENTITY`, or a function that needs another privilege of its owner, stops the subscription until an operator grants more.

**Test.** `migration/applier_role_changes_owners_and_passwords`, `migration/applier_role_logs_in_with_own_password`.
