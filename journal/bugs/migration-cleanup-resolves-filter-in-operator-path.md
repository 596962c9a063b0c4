# The cleanup runs another role's overload as the operator

**Found by** a model developer, by reading.

**Symptom.** A role with `CREATE` on `public` defined `cardinality(int[])`. The cleanup of a superuser's table with that function in its filter ran it as a superuser.

**Cause.** An exact overload precedes a polymorphic function of `pg_catalog`, and the script kept the operator's `search_path` for triggers.

**Fix.** A superuser's statement has an empty path, unless its table has a `DELETE` trigger or a rule. Those resolve their own names in that path, so an empty one would fail ordinary triggers.

**Cost.** None.

**Test.** `migration/cleanup_resolves_filter_in_operator_path`. Open, and expected to fail: `migration/cleanup_with_trigger_resolves_filter_in_operator_path`.
