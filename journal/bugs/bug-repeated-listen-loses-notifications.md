# UNLISTEN and LISTEN in one transaction lose notifications

## Found by

An independent model tester (client record).

## Symptom

A transaction that stopped and resumed listening on its only channel missed what others had sent meanwhile. Release 0.2.0 has this bug too.

## Cause

The commit applied the commands one at a time, and a listener without channels loses its position in the queue.

## Fix

The commit adds channels first, and then removes those that the final set lacks.

## Failed attempts

None.

## Cost

Two copies of the session's channel set for each commit that changes it.

## Tests

`record/repeated_listen_loses_notifications`.
