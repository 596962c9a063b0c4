# A rotation keeps the key of an abandoned one

## Found by

An independent model tester (access).

## Symptom

After a successful rotation, a key that the holder of the old one had generated still had full control.

## Cause

The last step kept each root of a higher generation, for the sake of a concurrent rotation that already presents it.

## Fix

Each step fails if the node trusts a higher generation, and the command then starts again with a later key, up to 20 times. The last step keeps only its own root.
Erasing the other roots at once was rejected: it can cut off a node that presents one.

## Cost

None.

## Tests

`access/rotation_keeps_key_of_abandoned_rotation`.
