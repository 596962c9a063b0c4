# OWNER TO misses a regclass literal (open in part)

- **Found by:** an independent model tester (second fixes).
- **Symptom:** An index's function had `'rates'::regclass`, `pg_get_serial_sequence` or `format_type`, and each owner's path selected another table. After `OWNER TO`, the unique index accepted a duplicate.
- **Cause:** None of them recorded a read of the role.
- **Fix:** Those functions, `pg_get_viewdef`, `pg_get_expr`, `pg_get_indexdef` and `pg_get_constraintdef` [compare the results of both paths](bug-owner-change-refuses-role-independent-name.md). The last four have no test.
- **What remains:** A literal is resolved in the analysis, whose result is cached, so a record there would miss later calls. It must become a name of the index's binding, which changes the stored bindings. There was no time for that, or for the functions that describe routines and triggers.
- **Cost:** That of the comparison.
- **Test:** `access/owner_change_misses_described_name`. Open, and expected to fail: `access/owner_change_misses_regclass_literal`.
