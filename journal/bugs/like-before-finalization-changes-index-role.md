# A copy by `LIKE` ran another role's function as the superuser

**Found by** an independent model tester (access and operations).

**Symptom.** That role replaced the function, and read a table of the superuser.

**Cause.** The copy stored the role of its index only from group format 5.

**Fix.** `LIKE` refuses the index at every format; see [the decision](../decisions/index-roles.md).

**Test.** `tests/bugs/upgrade/like_before_finalization_changes_index_role.py`.
