# A low-space test sometimes had no verdict

- **Found by:** a run of the long tests.
- **Symptom:** `storage/drop_on_low_space_stops_node` ended with "space is not low", or in its filler. With its first sleep shifted, that happened in 3 of 16 runs. About 20 later runs, half of them with that sleep shifted, did not show it, so the cause rests on those earlier runs and on reading the code.
- **Cause:** The set-up took 2 GB while the load's compactions could still run. It could take the space of an output file that the node had already admitted, so that either write got ENOSPC. The node then reopened its storage, as it should, and the set-up's `INSERT` got another error than 53100.
- **Fix:** The set-up fills the volume while the node is stopped and has no table file open for writing, and waits until the node reports low space. The trigger and the checks are unchanged.
