# Overlapping filters without a common row are accepted

**Found by** an independent model tester (logical replication).

**Symptom.** Two groups accepted an account with the same key.

**Cause.** `start` detects an overlap only by a stored row.

**Fix.** `start` and `cutover` refuse two filters unless they can prove them disjoint, or have `--assume-disjoint-filters`. `ProveFiltersDisjoint` takes each expression that is compared
with constants as a variable, lets the server order those constants in its type, and searches the classes of values for one that satisfies both filters.

**What failed.** The first version refused `code = 'a'` beside `code IS NULL`, because PostgreSQL prints a cast of a `varchar` column only in the comparison.

**Cost.** One query for each compared expression, also behind the fence. Two lists of 5,000 values took about 0.5 s on a loaded machine. Disjoint filters on different expressions, such as `id % 2 = 0` and `id % 4 = 1`, need the option.
After a cleanup script the source has no record, and accepts the moved keys itself.

**Test.** `tests/bugs/migration/overlapping_splits_without_common_row.py` and `overlap_check_compares_filters.py`.
