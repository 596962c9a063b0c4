# A repeated `migrate finish` misses a replaced table

**Found by** an independent model tester (migration).

**Symptom.** After `finish`, a manual restore renamed a table of the active side and created another in its place. A repeated `finish` confirmed the rows, and its script deleted them from the old side, so only the renamed table had them.
`SET SCHEMA`, an exchange of two tables' names and the replacement of a detached partition had the same result.

**Cause.** `IsVerificationCurrent` checked only that the OID of each compared table still existed.

**Fix.** The record stores, with each OID, the names of the table and its ancestors. A repeated `finish` compares again unless each of those tables is still a migrated one, with the same names.
A migration of all tables pairs the partitions by name, so that comparison still accepted a detached one. It now also fails if a partitioned table of the active side lacks a migrated partition that it has on the old side.

Another independent model tester replaced the partitioned table by an unpartitioned one, which that check ignored. It now covers every table of that name (`migration/finish_misses_unpartitioned_replacement`).

**Cost.** The script needs a confirmation after the rename of a migrated table, or after a `DETACH PARTITION` on only the active side. A new partition keeps the earlier result.

**Test.** `migration/repeated_finish_misses_replaced_table`.
