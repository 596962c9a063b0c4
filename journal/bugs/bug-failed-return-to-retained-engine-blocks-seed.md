# A failed return to the retained engine took the space of the seed (open)

- **Found by:** an independent model tester (core). It is a regression of the return to the retained engine; release 0.4.0 does not have it.
- **Symptom:** Beside log-only voters, the donor of a seed was away for over ten election timeouts. The entries that the retained log lacked (64 MiB) exceeded the free space (50 MiB). After the donor's return, the seed (16 MiB) never resumed. Nothing was lost.
- **Cause:** `RetainedLogExtender` appends until `minimum_free_space_mb` is reached, and keeps those entries after its failure. The retained copy is the last other engine, so it may not be discarded.
- **Why it is open:** No fix was attempted. The retained log could be truncated to its original end, but that end is not stored, and the new entries can be the last copy if their log-only voter has failed since.
  A rule that deletes committed entries needs the model and the simulator first, for which there was no time before the release. Undoing the return would bring back an outage of the whole group, which is worse.
- **Test:** `replication/failed_return_to_retained_engine_blocks_seed`, expected to fail.
