# MERGE repeats an assignment after a wait for the key lock

## Found by

An independent model tester (write path).

## Symptom

`MERGE` assigns a unique column from a function that writes, while another transaction has inserted a referencing row. The function runs twice for one unchanged row, and both writes commit.

## Cause

`WriteMatchedRow` computes the new row before it requests the stronger lock. If that must wait, `Merge::Next` runs the whole action again.

## Fix

If the row is still that of the statement's snapshot, `ResumeMatchedWrite` writes the row that was computed before the wait.

## Failed attempts

None.

## Cost

None.

## Tests

`writes/merge_repeats_assignment_after_key_lock_wait`.
