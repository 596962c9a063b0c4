# A replica confirmed the stale read of a resumed primary

## Found by

An independent model tester (repair and membership).

## Symptom

A primary returned to a memory snapshot before any election. A read waited for a replica's confirmation, and omitted an acknowledged commit that this replica had.

## Cause

The response to an epoch probe held only the epoch and the boot nonce, and the return changes neither.

## Fix

The new call `probe_last_entry` also returns the witness's last position and checksum. If the primary lacks that entry of its own epoch, it falls
back to a round, whose response makes it recover from its disk. A replica before 0.3.0 is no witness, because its responses to rounds have the position.

**Still open:** one replica confirms a read, and it can be the one that has missed the commit.

## Failed attempts

None was built for the open case. The primary cannot count itself if it can have forgotten a commit, so each read would wait for two of three replicas.

## Cost

24 bytes per probe, and one more mutex acquisition per log append. Reads use the slower rounds while every replica runs 0.2.0. Speed was not measured.

## Tests

`EpochProberTest`, three variants of the `node_copies` model, `recovery/memory_snapshot_primary_confirms_stale_read`.
Open: `recovery/memory_snapshot_lagging_witness_confirms_stale_read`.
