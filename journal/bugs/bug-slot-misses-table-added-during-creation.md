# A slot missed a writer of a table that was added during its creation

**Found by** an independent model tester (leads).

**Symptom.** Half of a transaction was in neither snapshot nor stream.

**Cause.** The creation read the catalog before its waits, and took its snapshot after them.

**Fix.** `ADD TABLE` waits for open writers ([the barrier](../decisions/publication-barrier.md)). The creation checks the prepare records of the very snapshot that it returns, and starts again if one is incomplete.

**Tests.** `publishing/table_added_during_slot_creation_loses_commit`, `test_slot_waits_for_prepare_of_table_added_meanwhile`.
