# The adoption of a 0.4.0 migration keeps a changed row filter

**Found by** an independent model tester (migration).

**Symptom.** Release 0.4.0 had cut over a split from a PostgreSQL database with `standard_conforming_strings = off`, and the filter had a backslash. A later release's return succeeded without the group's confirmed update, and both sides accepted writes of that row.

**Cause.** That release doubled the backslashes in the group's publication. The adoption took this filter for both sides, so the comparison selected no row.

**Fix.** The adoption fails before its first change if a filter has another number of backslashes than in the PostgreSQL follower's own publication. The error names the remedy, `finish` with 0.4.0, which the test also runs.
Adopting the original filter would not restore the writes that the stream has already omitted.

The first fix checked only a PostgreSQL follower. Another independent model tester lost a write after 0.4.0 had also returned, so the check now covers both directions (`migration/legacy_filter_after_return_loses_writes`).

**Cost.** Such a migration cannot return. The check does not detect a filter that 0.4.0 has changed in both publications.

**Test.** `migration/legacy_string_syntax_of_release_0_4_0_loses_writes`.
