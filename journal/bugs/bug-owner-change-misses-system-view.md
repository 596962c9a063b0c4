# OWNER TO misses the names in a system view

- **Found by:** an independent model tester (SQL). Release 0.4.0 has the bug too.
- **Symptom:** An index's function read `pg_views.definition` or `pg_policies.qual`. After `OWNER TO`, the unique index accepted a duplicate.
- **Cause:** System tables format names for the search path, and did not [compare both owners' paths](bug-owner-change-misses-regclass-literal.md).
- **Fix:** `TableBuilder::AddTable` compares the rows of every scan. A comparison in each of the columns that format names would miss a future column.
- **Same mistake:** `pg_matviews`, `pg_indexes`, and the descriptions of built-in functions. The last have no test.
- **Cost:** Two more scans, only in the function of an index whose former owner has another path. A difference in a column that the function does not read also gives 55000.
- **Test:** `access/owner_change_misses_definition_in_system_view`.
