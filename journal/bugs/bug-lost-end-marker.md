# A lost end marker hid a damaged last write

## Found by

An independent model tester (repaircheck).

## Symptom

A voter with a damaged `log/end_marker` and a damaged last batch voted at once, and the group lost a commit: `consensus/damaged_end_marker_hides_damaged_tail`.
A marker that was removed from a running node stayed missing: `consensus/removed_end_marker_stays_missing`.

## Cause

Every invalid marker counted as that of an earlier release, which writes none. Appends wrote to the unlinked file, and neither the scrub nor `verify` read it.

## Fix

A tag in the segment's salt records that this release started it, and the marker's file is created atomically before that. For a tagged segment, a missing, empty,
invalid or unreadable marker is damage to the log with an unknown bound. An append restores a removed file, the scrub a damaged one, and `verify` reports both.

## Failed attempts

None was built. Trusting a log whose tail looks clean fails for a zeroed batch. A manifest field would make earlier releases misread the epochs.

## Cost

A lost marker alone, found at a start, now needs a primary that the other voters have elected. An only voter refuses to start, until `force-new-group` accepts its log.
Each append checks that the path exists; not measured. A salt has 40 variable bits instead of 64.

## Tests

The two reproductions; `LogTest.ReportsALostEndMarkerAsDamage` and `AppendRestoresARemovedEndMarker`. The simulator damages the marker, alone and with the log.
`RefusesATruncatedSegmentThatWasConfirmedOrApplied` sets `accepts_lost_end_marker`, so that it still depends on the other evidence.

Beside an old disk, the marker is damaged only among more than two voters. With two, 4 of 16,000 seeds ended in the documented wait, which the model shows to be
necessary (`weakened/other_voter_without_catch_up`), and the simulated operator cannot assert that no disk was restored.
`consensus/two_voters_with_lost_marker_and_old_disk_answer` checks the safety of that case on real processes: neither voter answers.
The wait needs no old disk: a damaged marker alone and a restart of both voters suffice.
