# An overload for an untyped literal stops the writers of a function index

- **Found by:** an independent model tester (SQL). Release 0.4.0 has the bug too.
- **Symptom:** An index's function calls `round('1.5')`, and a third role creates `round(date)`. Every write fails with 42501.
- **Cause:** [The check of overloads](bug-overload-stops-index-writers.md) accepts one of an unrelated type, but a literal without a type matches every type.
- **Fix:** None. The binding would have to store whether a call has such a literal, which changes a stored format, and there was no time for that. Refusing every overload was tried earlier, and refused the harmless `abs(date)`. Cast the literal, or drop the overload.
- **Test:** `ddl/third_role_overload_for_literal_stops_index_writers` (open).
