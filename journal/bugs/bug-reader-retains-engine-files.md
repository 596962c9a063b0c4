# A reader credential retains unlimited snapshots and checkpoints

## Found by

A model that read the manual and the journal.

## Symptom

Each keeps replaced rows or files, even when the disk is full (`access/reader_retains_unlimited_engine_files`).

## Cause

Only an idle timeout released them.

## Fix

A node keeps at most 64 remote snapshots and 32 checkpoints of backups, and a reader cannot request a seed. When the node starts to refuse commits for
lack of space, it releases the snapshots within a second, and each checkpoint at its next read or idle timeout. Those opened later stay, so that a
full disk can be backed up.

A [later fix](bug-reader-exhausts-memory.md) limits the memory of a reader's connections and requests.

## Failed attempts

None.

## Cost

A running backup fails with 53100 when the node's disk becomes full.

## Tests

The reproduction.
