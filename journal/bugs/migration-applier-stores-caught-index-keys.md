# PostgreSQL 15's applier role stores wrong index keys

**Found by** an independent model tester (migration).

**Symptom.** With two ordinary owners, an index's function caught 42501 and returned NULL. After the cutover, lookups missed rows and a unique index accepted a duplicate.

**Cause.** The role is [no member of several owners](migration-applier-role-changes-owners.md), and `compare` reads no index.

**Fix.** `start` and `cutover` refuse a function of an index or a generated column that can reach a handler of that error, unless the role is a member of the table's owner. The search follows the names in the functions' text, and ends at `SECURITY DEFINER`, which is the remedy.
Restoring the membership would reopen the access hole, and `REINDEX` would lengthen the cutover's pause.

**Cost.** It refuses a catching function that names any object of a user or has `EXECUTE`, even if the role has that privilege. Refusing every such handler failed
`migration/steps_run_owner_code_without_superuser`, and would refuse the common cast that returns NULL. The search does not follow a view, an operator or a computed name, nor detect other policies or a restricted built-in function.

**Test.** `migration/applier_of_two_owners_stores_wrong_index_keys`. The tester's script required `start` to succeed; it now accepts the refusal, applies the remedy, and makes the same checks.
`migration/start_refuses_only_catching_functions` has the other direction and the accepted forms.
