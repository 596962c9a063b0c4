# `OWNER TO` on an empty table gave later rows the keys of a caught error

**Found by** an independent model tester (index roles).

**Symptom.** A lookup missed rows, and a unique index accepted duplicates.

**Cause.** `OWNER TO` compared only the keys of existing rows. The new owner could not call a function, and an `EXCEPTION` clause returned NULL.

**Fix.** If the functions can catch errors, `OWNER TO` fails when only the old owner may use a function or table that they name. That includes an overload or a branch that never runs.

**Still open.** The binding does not list the objects of dynamic SQL or the columns that a function reads, and policies cannot be compared. Refusing every such `OWNER TO` would stop ordinary migrations,
and there was no time for a narrower rule. `tests/bugs/access/owner_change_misses_dynamic_callee.py` shows it.

**Test.** `tests/bugs/access/owner_change_of_empty_table_gives_caught_keys.py` and `tallydb_index_roles.sql`.
