# A log rotation freed blocks on the commit thread

- **Found by:** a known issue without a reproduction.
- **Symptom:** On ext4 without a journal and with `discard`, the rename of the new manifest waits for the discard of the old one's block, and all commits wait for the rename. Such a discard [has taken 0.4 s](../decisions/engine-stalls.md#what-stands-in-the-way).
- **Cause:** The rename dropped the last reference to the old file. So did the replacement of the Raft state, and the removal of a segment of up to 2 MiB.
- **Fix:** `FileSystem::DeferReclamation` holds a descriptor across the operation, and the `release` thread closes it. In two runs of 150 renames on such a volume, the median fell from 0.25 to 0.28 ms to 0.02, and the maximum from 4 ms to 0.06. No stall of commits was reproduced.
- **Not built:** Exchanging two files and overwriting the older would avoid the discard, which matters on a device that stops all requests for it. But a concurrent reader could see a torn manifest, and the simulated disks of the fault tests cannot exchange files.
- **Cost:** One `open` for each replacement.
- **Test:** `LogManifestTest.ABackgroundThreadFreesTheReplacedFile`.
