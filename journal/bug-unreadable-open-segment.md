# A bad sector in the open segment stopped an only voter

## Found by

An independent model tester (commands and repair).

## Symptom

`storage/unreadable_open_segment_stops_only_voter`: a non-voter requests an old entry, and the voter then fails every recovery.

## Cause

A read error counts as damage only if it recurs after a recovery. That recovery scans the open segment, and an only voter has no peer to repair its log.

## Fix

Before it reports the failure, an only voter rotates its log, applies the closed segments and syncs its engine, so the recovery needs none of them.
The rule for a purge is unchanged. A bad sector that is first found at a start still prevents that start.

## Failed attempts

None.

## Cost

The recovery starts later by one engine sync, and by up to a minute if the applier lags. Not measured.

## Tests

The reproduction.
