# A follower reported a purge while other nodes restarted

## Found by

An independent model tester (change stream).

## Symptom

`log dump --follow --dir` failed at once with "is purged" while the nodes that had the entry were down.

## Cause

The repeated refusals of one node counted as those of all nodes.

## Fix

The follower keeps the set of refusing nodes.

## Failed attempts

None.

## Cost

While a node is down, a refusal of all others is reported only after `--timeout`.

## Tests

`restores/follower_reports_purge_during_restart`.
