# `backup` accepted a key with which no restore could read the archive

## Found by

An independent model tester (restores).

## Symptom

`restores/backup_accepts_other_key_than_archive`.

## Cause

It checked only that a key was given if the node had one.

## Fix

The node reports the fingerprint of its archive's key, and `backup` refuses another key.

## Failed attempts

None.

## Cost

An encrypted backup of a node with an unencrypted archive now fails.

## Tests

The reproduction.
