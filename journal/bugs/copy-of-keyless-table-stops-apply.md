# The copy of a table without a key stops the applier

**Found by** an independent model tester (audit of subscriptions).

**Symptom.** No change of any table is applied while a subscription copies a table that has no key or already has rows. Nothing is lost.

**Cause.** The copy is one transaction at the position of its snapshot. If the applier passed that position, the table would miss the changes in between.

**Open.** Three designs were considered, and none was built.

| Design | Obstacle |
|---|---|
| Keep the table's changes in memory, and replay them in the copy's transaction | At the limit of that memory, the applier can be inside a source transaction, which it can neither pause nor repeat |
| Keep them in a file | The file needs a share of the disk's reserve, and the replay needs the descriptions of partitions from the same positions |
| Stream them again from the snapshot's temporary slot, as PostgreSQL does | Each table needs its own slot and snapshot, while the workers of a round share one |

In each, the ranges of other tables, which must commit at the snapshot's position, would still stop the applier.

**Test.** `tests/bugs/replication/copy_of_keyless_table_stops_apply.py`.
