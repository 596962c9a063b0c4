# An overload for an untyped literal stops the writers of a function index

- **Found by:** an independent model tester (SQL). Release 0.4.0 has the bug too.
- **Symptom:** An index's function calls `round('1.5')`, and a third role creates `round(date)`. Every write fails with 42501.
- **Cause:** [The check of overloads](bug-overload-stops-index-writers.md) accepts one of an unrelated type, but a literal without a type matches every type.
- **Fix:** The third role's DDL fails with 2BP01 if a body of the binding has a literal without a type at the position of each unrelated parameter. The check parses the bodies again, so no format changes. Refusing every overload was tried earlier, and refused the harmless `abs(date)`.
- **Cost:** That parse, only when a third role overloads a bound name for an unrelated type. An overload that the literal would not select, such as `length(date)` for `length('abc')`, is refused too.
- **Test:** `ddl/third_role_overload_for_literal_stops_index_writers`.
- **Second form:** The same part's tester bypassed the check with `'1.5'::unknown`. A cast to `unknown` now counts as such a literal; the same test covers it.

An independent model tester (SQL) then bypassed the check with `unknown('1.5')`, which now counts as untyped too (`ddl/third_role_overload_for_function_style_cast_stops_index_writers`).
