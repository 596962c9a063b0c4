# `cluster start` and `fleet start` skipped a node that had just been killed

## Found by

An independent model tester (followup).

## Symptom

`followup/start_skips_exiting_node`.

## Cause

A killed process holds the lock of `tallydb.pid` until its memory is freed.

## Fix

The commands wait for the lock of a process that has received SIGKILL or whose main thread has exited, and fail after 60 s. A node in an orderly shutdown still counts as running.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `test_start_waits_for_the_lock_of_an_exiting_process`.
