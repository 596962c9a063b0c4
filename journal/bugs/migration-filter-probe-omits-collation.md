# The filter probe omitted a column's collation

**Found by** an independent model tester (logical replication).

**Symptom.** `start` refused a filter that orders a column with `COLLATE "C"`, which 0.4.0 accepted.

**Cause.** The probe table declared only names and types. It also omitted a column whose name has a double quote.

**Fix.** The probe has that collation, and matches the escaped name. The latter has no test.

**Test.** `tests/bugs/migration/filter_probe_omits_column_collation.py`.
