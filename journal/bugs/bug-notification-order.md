# Notifications left commit order

## Found by

An independent model tester (history).

## Symptom

`history/notifications_leave_commit_order`: the last notification was not that of the last commit.

## Cause

Commits of one log entry were ordered by a ticket from before sequencing.

## Fix

A notifying commit takes its number under the sequencer's mutex. One without writes takes it before it releases its locks.

## Failed attempts

None.

## Cost

Two atomic increments for each notifying commit; not measured.

## Tests

`NotificationHubTest.OrdersCommitsOfOneLogEntryByCommitNumber` and `SequencerTest.CallbackRunsOnlyForSequencedRecord`. `check_history.py` no longer ignores this violation.
