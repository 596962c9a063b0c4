# `OWNER TO` on an empty table gave later rows the keys of a caught error

**Found by** an independent model tester (index roles).

**Symptom.** A lookup missed rows, and a unique index accepted duplicates.

**Cause.** `OWNER TO` compared only the keys of existing rows. The new owner could not call a function, and an `EXCEPTION` clause returned NULL.

**Fix.** If the functions can catch errors, `OWNER TO` fails when only the old owner may use a function, table or column that they name, also in a view or a policy. That includes an overload or a branch that never runs.
Dynamic SQL counts as naming every object that it can select, but only under a real `EXCEPTION` clause: in a bound function, or in an `IMMUTABLE` one that it can call. Without one, a missing privilege is an error of the write.
The two owners must also have the same policies on each table that the functions can read, and none that examines the current role.

**Rejected.** Making 42501 uncatchable in an index: existing indexes have keys from such a handler, and their tables would refuse writes. Counting the handlers of volatile functions: nearly every database has one.

**Cost.** `OWNER TO` can be refused for an object that the functions never use. Grant it in the same transaction, or create the index again.

**Test.** `tests/bugs/access/owner_change_of_empty_table_gives_caught_keys.py`, `access/owner_change_misses_dynamic_callee.py` and `tallydb_index_roles.sql`.
