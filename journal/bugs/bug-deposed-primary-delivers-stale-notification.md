# A deposed primary delivered an outdated value in a notification

## Found by

An independent model tester (core).

## Symptom

After the successor had acknowledged a change, a transaction without writes on the cut-off primary passed the old value to `pg_notify`. The notifier got 08006, but a listener received the value.

## Cause

[The earlier fix](bug-deposed-primary-acknowledges-notify.md) confirmed the epoch only for the notifier's reply. The listener waited for an index that was already published.

## Fix

The hub marks notifications without a log entry, and their listener requires a new round. It also ends its current request, whose round can precede the notifier's read.

Other output was checked by reading: rows, errors and notices pass the barrier of the session that has read them, and streams send only committed entries.

## Failed attempts

None.

## Cost

Such a notification arrives one round trip to a replica later. Not measured.

## Tests

`transactions/deposed_primary_delivers_stale_notification`, `NotificationHubTest.OnlyDeliveryWithUnloggedCommitNeedsConfirmation`.
