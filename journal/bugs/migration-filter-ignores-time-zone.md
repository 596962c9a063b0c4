# A split reads its filter in UTC

**Found by** an independent model tester (logical replication).

**Symptom.** With another default `TimeZone`, a filter on a `timestamptz` literal moved other rows than it selects for the application.

**Cause.** The command's session has fixed formats, and restored only `search_path` for the operator's text.

**Fix.** The clauses are read with the source's default `TimeZone`, `DateStyle` and `IntervalStyle` too, and printed with the fixed ones.

**Cost.** A repeated `start` of a split that 0.4.0 began needs the literal in UTC, as its error prints it.

**Test.** `tests/bugs/migration/split_filter_ignores_time_zone.py`.
