# `start` skipped a node in an orderly shutdown

## Found by

An independent model tester (commands and repair).

## Symptom

`followup/start_skips_terminating_node`: after `kill PID`, `cluster start` exits with 0, and the node stays down.

## Cause

The node holds its lock during the shutdown, and the command detected only SIGKILL.

## Fix

The server polls a `signalfd` and never reads it, so SIGTERM or SIGINT stays pending until the exit. The command sees that in `/proc`, and waits.

## Failed attempts

None.

## Cost

One descriptor. `start` fails after a minute if such a node is paused. It does not detect the shutdown of an earlier release.

## Tests

The reproduction, and `test_start_waits_for_a_node_that_has_received_sigterm`.
