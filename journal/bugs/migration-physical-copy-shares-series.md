# The physical copy of a split's target issues the ids of its original

**Found by** a model developer, by reading.

**Symptom.** The second target of a split was a physical copy of the first, a PostgreSQL server. Both then issued the same ids.

**Cause.** The comment of a sequence named the owner of its series by the database id, which a physical copy keeps.

**Fix.** On PostgreSQL, the comment also has the server's start time, which no copy shares. Any other series is divided again.
`RepeatSequenceDivision` no longer reads the comment: the record proves that the series is owned, also after a restart.

**Rejected.** The address: the original can have moved, and the copy can have its old one.

**Cost.** The first split into a PostgreSQL target after its restart doubles the increment again.

**Test.** `migration/physical_copy_of_split_target_shares_ids`.
