# A follower did not report a purge while one node was down

## Found by

An independent model tester (change stream).

## Symptom

`log dump --follow --dir` waited without a message, and could then report a connection failure.

## Cause

Since [each refusal counts once](bug-follower-counts-one-refusal-repeatedly.md), the command ended at its timeout, with the error of the last node that it had asked.

## Fix

At the timeout the command fails with the refusal, and names the unavailable nodes. It prints the refusal as soon as most nodes have refused.

## Failed attempts

None was built. A failure before the timeout would end a stream that a restarting node can continue.

## Cost

While a node is down, the command still exits only after `--timeout`.

## Tests

`restores/follower_hides_purge_while_node_is_down`.
