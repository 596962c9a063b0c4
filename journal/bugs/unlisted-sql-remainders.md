# Remainders of the SQL layer that the known issues did not list

A model that read the journal and the manual collected them. They were tried on the tree of release 0.5.0.

| Symptom | Reproduced | Verdict |
|---|---|---|
| Before the finalization from 0.3.0, a view with a converted `USING` column fails with 55000 | For five of seven joins of `varchar(5)`, `varchar(9)` and `text`; not if the column already has the common type | Open: `upgrade/unfinalized_group_refuses_view_with_using`. The mark is set before the grouping is known, and a missing one would change results. Use `ON`, or finalize first |
| Each DDL transaction checks every index binding | `CREATE TABLE` takes 1 ms, 4 ms with 900 schemas, and 46 ms once each has a function index (medians of seven, on a loaded machine) | Open, without a test, because tests assert no durations. By reading, each binding's `ResolveSearchPath` tests `USAGE` on every schema. A cache of privileges or a filter of bindings could give an access hole or a stale index |
| A third role's overload makes the owner's `DROP FUNCTION` of the last visible one fail with 2BP01 | Yes | Intended, and in the manual: every write would fail after that drop |
| `CREATE VIEW` accepts a grouping that PostgreSQL rejects | Only while `check_function_bodies` is off | Intended, so that [a dump of 0.3.0 restores](../decisions/converted-using-columns.md). It is now among the differences from PostgreSQL |
| A valid grouping query fails with 0A000 | For keys such as `k::text` and `a.k::text` | Needs a feature: PostgreSQL confuses those keys, and the refusal names the construct |
| With `check_function_bodies` off, a definition accepts a literal that violates a domain | Only for a check that calls a routine or is not immutable. The default and the view then fail with 23514, so no invalid value is stored | Intended, and in the manual: a dump loads the rows that the check reads later |
| A view with an ambiguous star that groups by a primary key cannot be restored | No: `dumps/dump_loses_grouped_view_with_ambiguous_column` passes | Fixed earlier. The manual's text was outdated, as was that on `NULLIF` |
| A gid is unknown after seven days | Not run | The documented limit of P3. `outcome_retention_seconds` sets it, and unlimited outcomes would need unlimited space |
