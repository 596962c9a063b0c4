# A bad sector in the open segment stopped an only voter

## Found by

An independent model tester (commands and repair).

## Symptom

`storage/unreadable_open_segment_stops_only_voter`: a non-voter requests an old entry, and the voter then fails every recovery.
`storage/unreadable_open_segment_stops_remaining_majority`: so does the primary of three voters, of which one is down and one is behind.

## Cause

A read error counts as damage only if it recurs after a recovery. That recovery scans the open segment, and an only voter has no peer to repair its log.

## Fix

Before it reports the failure, an only voter rotates its log, applies the closed segments and syncs its engine, so the recovery needs none of them.
The rule for a purge is unchanged. A bad sector that is first found at a start still prevents that start.

A primary of several voters does not recover if no responding voter holds its applied entries. It answers the read as failed, and after ten
such reads Raft seeds the replica. A voter that has just failed still counts as responding, so the primary first repeats the read after one
election timeout. A rotation was rejected here: uncommitted entries behind the sector cannot be applied, so the recovery would read the segment.

## Failed attempts

None.

## Cost

The recovery starts later by one engine sync, and by up to a minute if the applier lags. With several voters, it starts one election timeout later.
Not measured.

## Tests

Both reproductions.
