# The cleanup of a cycle with several owners fails in a trigger

**Found by** an independent model tester (roles).

**Symptom.** The script failed with 42501, and changed nothing, if a `DELETE` trigger in a cycle of foreign keys with several owners wrote to another table.

**Cause.** One statement deletes from the whole cycle, so it and its triggers run as a temporary role, which had privileges on only those tables.

**Fix.** For a delete that fires a user's trigger, `GrantFunctionPrivileges` gives the role what all owners have: on schemas and functions, on the tables that a function's text names,
and on the sequences that such a text or those tables' defaults name. It omits tables with row security, whose policies would not apply to the role.
Running as one of the owners would give its privileges to the other's triggers.

**What failed.** Granting for every delete of a temporary role, and testing every relation for the revocation: the script of 100 tables with partitions of another owner took 55 s on a group and 15 s on PostgreSQL.

**Cost.** That script takes 2.9 s and 2.3 s, against 3.7 s and 1.9 s before. With a trigger on each of the tables, it takes 7.7 s and 12 s (one run each).
A trigger that needs a privilege of only one owner, one on a column, or a table with row security or a computed name still fails with 42501. The manual has the remedy.

**Test.** `migration/cleanup_of_mixed_cycle_fails_in_trigger`, `migration/cleanup_role_has_only_common_privileges`.
