# The cleanup runs another role's overload as the operator

**Found by** a model developer, by reading.

**Symptom.** A role with `CREATE` on `public` defined `cardinality(int[])`. The cleanup of a superuser's table with that function in its filter ran it as a superuser.

**Cause.** An exact overload precedes a polymorphic function of `pg_catalog`, and the script kept the operator's `search_path` for triggers.

**Fix.** A superuser's statement has an empty path, unless its table has a `DELETE` trigger or a rule. Those resolve their own names in that path, so an empty one would fail ordinary triggers.
For such a table, the script creates a view of the moved rows with an empty path, and deletes through it.

**Rejected, by reading.** Qualifying the names in the filter: `IN`, `CASE` and `IS DISTINCT FROM` have no qualified form. Restoring the path in a subquery of the `DELETE`: a `BEFORE` statement trigger fires earlier.

**Cost.** One view for each such table, which exists only in the script's transaction.

**Test.** `migration/cleanup_resolves_filter_in_operator_path`, `cleanup_with_trigger_resolves_filter_in_operator_path` and `cleanup_triggers_keep_operator_path`.
