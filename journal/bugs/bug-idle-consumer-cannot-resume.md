# A current consumer could not resume after an idle period

## Found by

An independent model tester (clients).

## Symptom

After no commit for longer than the retention, a restart of the consumer of under 1 s failed with "was purged".

## Cause

A token needs its own entry, and an idle log is purged by age beside a connected follower.

## Fix

An idle follower asks its nodes each second to hold the entry of its last token. A hold lasts for the retention, and yields to the size limit and to low space. See [the options](../decisions/change-stream.md#idle-consumers-and-purged-entries).

## Failed attempts

None.

## Cost

One small call a second to each node while a stream is idle. The log of an idle group stays from the last transaction on while a follower is connected.

## Tests

`change_stream/current_consumer_cannot_resume_after_idle_period`.
