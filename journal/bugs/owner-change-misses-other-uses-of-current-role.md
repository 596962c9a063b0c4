# `OWNER TO` misses indirect uses of the current role

**Found by** an independent model tester (access).

**Symptom.** An empty table got an owner as whom its index's function read other rows. Lookups then missed later rows, and the unique index accepted a duplicate.

**Cause.** `UsesCurrentRole` read neither `information_schema`, parameter defaults, domain checks nor dynamic SQL, and ran only for policies.

**Fix.** Each of these counts in a policy, and the views that an index's function names are checked like policies.

**Cost.** `OWNER TO` also fails for a policy whose dynamic SQL does not examine the role. A function of the index or of a view that examines the role itself is still accepted.

**Test.** `subscriptions/owner_change_misses_other_uses_of_current_role`.
