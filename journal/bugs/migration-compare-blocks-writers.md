# `compare` blocks writers for more than 2 s

**Found by** an independent model tester (logical replication).

**Symptom.** With a PostgreSQL follower, writers waited 60 s during a partition, and up to 6 s beside slow writers of many tables.

**Cause.** Each lock had its own timeout, and only the command released the locks, between its queries.

**Fix.** The locks and the wait for the follower share one deadline. A separate session holds the locks, and its server ends it at that deadline. The connections are opened before.

**Cost.** `compare` fails where its locks take longer than 2 s in total.

**Test.** `tests/bugs/migration/compare_blocks_writers_during_partition.py` and `compare_blocks_writers_once_per_table.py`.
