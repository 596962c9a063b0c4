# An overload stopped the writers of a function index

- **Found by:** an independent model tester (indexes), and a model's reading of [the bindings](../decisions/index-bindings.md).
- **Symptom:** Every write failed with 42501 after a third role had overloaded a callee. It failed with 55000 until `REINDEX` if an overload was prepared before `CREATE INDEX` and committed after it.
- **Cause:** The third role's DDL was not checked, and the build locked the bound objects but not their names.
- **Fix:** That DDL fails with 2BP01. The build takes a shared lock on each name in each schema of its path.
- **What failed:** Both were rejected earlier, because any index could reserve a name, and any role could block a build. The refusal now excludes undefined names, temporary tables, dynamic SQL and the schemas that the role owns. The build waits for a name for
  only a second, because it blocks writers meanwhile. Evaluating some rows, to see whether a call selects the overload, was not built: it would run the owner's functions and send their notices in the third role's session.
- **Cost:** An overload that no call selects is refused too, if it accepts the argument count and an argument type of a present one. Without the test of the types, `abs(date)` was refused. A build can fail with 55P03.
- **Test:** `ddl/third_role_overload_stops_index_writers`, `third_role_keeps_names_that_no_index_uses` and `prepared_overload_stops_writers_of_later_index`.
- **Open:** `ddl/dynamic_sql_of_index_selects_later_overload`. A computed name would need a refusal of, and a lock on, every name. The owner of a schema in the path can also still stop the writers, and so can an overload of an unrelated type that makes a call with an untyped literal ambiguous.

With 500 partitions of one function index, in one run of each version on a loaded machine: `CREATE INDEX` took 1.03 s before and 1.11 s after, a third role's `CREATE TABLE` 14 and 29 ms, and `OWNER TO` of all partitions 0.49 and 0.75 s.
