# A statement released the lock or reservation of another request

## Found by

Two independent model testers (transactions, constraints).

## Symptom

Acknowledged increments vanished, with a write outside the heap block, and a `FOR UPDATE` lock ended before its transaction:
`transactions/escrow_increment_lost_after_caught_exception`, `constraints/statement_releases_its_for_update_lock`.

## Cause

A savepoint released reservations by write count, but a reservation exists before its write, while its constraints run. `UndoLastRowLock`
released the statement's newest lock, whichever key it had.

## Fix

A savepoint stores the number of reservations, which a `CHECK` compares before the write. A statement inside a constraint cannot reserve. An
undo names its key, and each `LockAndFollowRow` makes earlier locks final. `ON CONFLICT` also releases locks by count, so it fails with
0A000 if an index function has written in between.

## Failed attempts

None. A handle for each lock would be equivalent: a later request for the same key either adds no lock or makes the upgrade unnecessary.

## Cost

A `MERGE` whose assignment locks another row keeps its weaker lock while it waits for the stronger one, so it can deadlock with a `KEY
SHARE` holder that updates the row. Speed: not measured.

## Tests

The reproductions, and the simulator's identity scenario.
