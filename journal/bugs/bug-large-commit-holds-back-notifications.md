# A large commit with NOTIFY held back all other notifications

## Found by

An independent model tester (core).

## Symptom

No notification arrived during the upload of 200 MB. Small notifiers then failed with 53200, and the listener was disconnected at the commit.

## Cause

A commit opened its ticket before the upload, and every later commit waited for that ticket.

## Fix

The ticket and the commit number are one counter, taken at sequencing, and the hub delivers in its order. A later commit now waits only for those that precede it in the log.

## Failed attempts

None. Opening the former ticket in the sequencer's callback was not built: it would take the hub's mutex under the sequencer's.

## Cost

One mutex acquisition and one atomic increment fewer for each notifying commit. Not measured.

## Tests

`transactions/large_commit_with_notify_blocks_other_notifiers`, `NotificationHubTest`.
