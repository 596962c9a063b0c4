# `OWNER TO` parsed all routines for each partition

**Found** by an independent model tester (catalog). With dynamic SQL in an index's function, 50 empty partitions and 500 functions, it held its exclusive lock for 15.6 s.

**Cause.** The search for `EXCEPTION` clauses parsed every routine before it discarded those that are not `IMMUTABLE`, and repeated that for each partition.

**Fix.** It parses only `IMMUTABLE` routines, and `NewOwnerAccessCheck` accepts a partition whose functions, owners and binding equal those of a checked one.
With 200 partitions, 500 `IMMUTABLE` functions that catch errors and 500 tables with policies, it takes 0.7 s.

**Test.** `access/owner_change_parses_all_routines_for_each_partition`.
