# `migrate` ignores a finished split of release 0.4.0

**Found by** an independent model tester (logical replication).

**Symptom.** A later migration copied the outdated rows of a split whose cleanup had not run, and two groups accepted writes of one account.

**Cause.** That release stored no tables, so no other migration conflicted with it.

**Fix.** Such a record has the tables of its triggers. Its filters are unknown, so a filtered migration of those tables needs `--assume-disjoint-filters`, and any other is refused.

**Cost.** Disjoint splits beside an unfinished one of 0.4.0 need the option.

**Test.** `tests/bugs/migration/finished_split_of_release_0_4_0_is_ignored.py`.
