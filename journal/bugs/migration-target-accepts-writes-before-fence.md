# The target accepts a write before the fence of `start`

**Found by** an independent model tester (logical replication).

**Symptom.** A row that a client wrote to the target during `start` was missing after a return.

**Cause.** `start` looked for the target's own rows only before the fence, and not at all after a copy of the schema.

**Fix.** It looks again behind the fence. If it finds one, it drops the fence, so that the operator can delete the row, and fails.

**Cost.** One query for each table.

**Test.** `tests/bugs/migration/target_accepts_writes_before_fence_of_start.py`.
