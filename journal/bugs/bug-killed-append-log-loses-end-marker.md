# A killed `--append-log` reports a lost end marker

- **Found by:** an independent model tester (zones).
- **Symptom:** After SIGKILL at one of two syncs, the repetition of `force-new-group --append-log` warned of lost commits, and needed `--accept-missing-end-marker`.
- **Cause:** A new segment enters the manifest before the end marker names it, and the command took the previous segment's marker for a lost one.
- **Fix:** The command accepts a marker that ends where the last segment starts, if that segment has no batch and a release with markers started it. No entry is written between the two steps. `ReadEndMarker` was not changed, because recovery derives the bound of a lost position from it.
- **Cost:** An outdated marker file together with damage to the first batch of the next segment passes for such a crash, as it does at the start of a node.
- **Test:** `replication/killed_append_log_loses_end_marker`.
