# `current_user` in an index function was the writer

**Found by** an independent model tester (access and operations).

**Symptom.** The owner of the function copied rows that a policy shows only to the writer.

**Cause.** Between unrelated owners, the function ran as an unused role id, for which `current_user` is the session's user. Never released.

**Fix.** The functions run as the table's owner again, and unrelated owners are refused; see [the decision](../decisions/index-roles.md).

**Test.** `tests/bugs/access/unprivileged_index_role_takes_writer_name.py`.
