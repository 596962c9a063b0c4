# `OWNER TO` missed indirect policies, and refused a setting's name

**Found** by an independent model tester (catalog). In seven forms, later rows got NULL keys under the new owner, and a unique index accepted duplicates.
A policy with `current_setting('app.current_user_id')` was refused.

**Cause.** The check searched a policy's text for `current_user`. It followed neither the policy's tables and functions nor the sources of a view with its owner's privileges, and ignored sequences.

**Fix.** A policy's condition is traversed like a function's body, also under a view. The parse trees show the uses of the current role: its keywords, and the tests of a membership or privilege without a role argument.

**Cost.** Such a policy refuses `OWNER TO` even if both owners get equal rows. Create the index again instead.

**Test.** `access/owner_change_misses_indirect_policies`, `access/owner_change_refused_for_setting_name` and `tallydb_index_roles.sql`.
