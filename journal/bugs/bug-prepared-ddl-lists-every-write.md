# A prepared DDL statement of release 0.4.0 made every write listed

**Found by** an independent model tester (operator's tools).

**Symptom.** In a group without a publication, an `UPDATE` of a row above 64 MiB failed with 54000 between the upgrade and its finalization. No release had this bug.

**Cause.** Each restored prepare of format 4 that wrote the catalog got the [barrier](../decisions/publication-barrier.md).

**Fix.** It gets that lock only if it writes a publication or a partitioned table. Other DDL locks each table that it can publish.

**Cost.** None. Those two kinds of prepare keep the limit until their decision or the finalization.

**Test.** `upgrade/prepared_ddl_refuses_large_row_after_upgrade`.

Open, and expected to fail: `upgrade/prepared_partitioned_table_refuses_large_row_after_upgrade` shows that limit.
