# force-new-group missed a primary that archived

## Found by

An independent model tester (restores and forced groups).

## Symptom

Behind a partition, the command exited with 0 on a copy of the only voter, and with `log_archive_interval_ms=30000`.

## Cause

It observed the archive only if another node id had a record there, and for at most 15 s.

## Fix

It polls every archive for the whole interval plus 1.5 s, and refuses at the first change. From group format 5, each progress record has its node's interval, and the longest counts. A heartbeat of the archiver would bound the wait, but a primary of an earlier release writes none.

## Cost

A group of one with an archive now waits too, 2.5 s by default. A long interval delays the recovery by that long.

## Tests

`backup/force_new_group_misses_running_original`, `backup/force_new_group_misses_group_with_long_interval`, `test_isolated_node_waits_for_the_longer_interval_of_the_primary`.
