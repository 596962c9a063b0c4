# An escrow update used the row that had taken its key

## Found by

An independent model tester (constraints).

## Symptom

A debit was taken from another account, or an increment was skipped: `constraints/waiting_debit_ignores_row_replacement`,
`constraints/escrow_update_tests_row_at_former_key`.

## Cause

Two steps read a key without its lock, and did not consult `RemovalHistory`: the decision of a waiting reservation, and
`EscrowWriter::MayMatch`.

## Fix

After a wait, a reservation is released and requested again if its row can have left the key. A moved row always takes the exclusive lock.
`MayMatch` can no longer skip a row: a direct update then reads its snapshot, and a row that matches the snapshot is waited for, as in
PostgreSQL.

## Failed attempts

None.

## Cost

An escrow update waits for the holder of a row that matched its snapshot but no longer matches. Speed: not measured.

## Tests

The reproductions, and the simulator's identity scenario.
