# OWNER TO misses a regclass literal

- **Found by:** an independent model tester (second fixes).
- **Symptom:** An index's function had `'rates'::regclass`, `pg_get_serial_sequence` or `format_type`, and each owner's path selected another table. After `OWNER TO`, the unique index accepted a duplicate.
- **Cause:** None of them recorded a read of the role.
- **Fix:** Those functions, `pg_get_viewdef`, `pg_get_expr`, `pg_get_indexdef` and `pg_get_constraintdef` [compare the results of both paths](bug-owner-change-refuses-role-independent-name.md). The last four have no test.
- **Literals:** Analysis resolves a literal, and its result is cached, so a record there would miss later calls. A name in the binding would change a stored format, and would miss dynamic SQL.
  Instead, `NameTrust::has_original_owner` gives the functions of such an index their own plans, in which a literal of an OID alias type is a cast that each execution evaluates and compares.
- **Same mistake:** The functions that describe routines and triggers, `pg_describe_object` and the object argument of the privilege functions now compare too. `DescribeInSnapshot` does it for every caller.
- **Cost:** That of the comparison, and one name lookup for each evaluation of such a literal, only in an index whose table has had another owner. An independent model tester (SQL) measured 0.41 s instead of 0.22 s for 30,000 inserts.
- **Test:** `access/owner_change_misses_described_name` and `access/owner_change_misses_regclass_literal`.
