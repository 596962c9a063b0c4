# `log dump --follow` omitted prepares, or ended without cause

## Found by

Independent model testers (backup, history).

## Symptom

`backup/follower_omits_prepares_of_restored_group`, `history/stream_reports_false_history_change`, `backup/follower_exits_when_its_node_is_paused`.

## Cause

It selected earlier prepares by their time, took the primary's applied index for the end of the log, and let one node use up `--timeout`.

## Fix

It selects prepares by their log index, asks the primary for the end of its log before it reports another history, and fails only after it has asked every node.

## Failed attempts

None.

## Cost

With open prepares, a stream from the first retained entry reads the retained log twice. If all nodes hang, the failure takes one call timeout for each. Not measured.

## Tests

The reproductions, and `test_stream_leaves_a_paused_node`. The false report depends on timing, and has only its long reproduction.
