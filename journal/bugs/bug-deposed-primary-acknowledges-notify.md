# A deposed primary acknowledges NOTIFY

## Found by

An independent model tester (client record), from a lead of an earlier one.

## Symptom

A primary that was cut off from its peers acknowledged `NOTIFY` after the others had elected a successor. A session that already listened on
the successor never received it. Release 0.2.0 has this bug too.

## Cause

A transaction with only `NOTIFY` has no log entry and reads nothing, so no majority confirmed the epoch before its reply.

## Fix

A commit with notifications requires a confirmation of the epoch. Its own log entry replaces that, if it has one.

## Failed attempts

None.

## Cost

Such a commit without writes waits for one round trip to a replica, as a read does. Not measured.

## Tests

`history/deposed_primary_acknowledges_notify`.
