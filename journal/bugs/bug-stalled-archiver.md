# Nodes did not archive entries that they had

## Found by

An independent model tester (restores).

## Symptom

The archive fell behind without a bound, or stopped: `restores/slow_primary_archiver_prevents_takeover`, `restores/removed_node_never_archives_its_log`,
`restores/damaged_unarchived_entry_stops_archiver`.

## Cause

Any new file reset a replica's count of five intervals. A removed node skipped every round. The archiver repeated the read of a damaged entry forever.

## Fix

A replica copies whatever it had applied five rounds ago. A removed node keeps archiving while it runs; `member remove` does not wait for that, and the gap alert fires if it is stopped too early.
After five failed reads the archiver continues behind the damage, reports a gap, and asks the other members for the entries.

## Failed attempts

None.

## Cost

The damaged segment can then be purged. Speed: not measured.

## Tests

The reproductions, and `tests/backup/test_archiver_progress.py`.
