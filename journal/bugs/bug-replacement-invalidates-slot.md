# Replacing every node invalidated a slot

**Found by** an independent model tester (publisher).

**Symptom.** A slot that was one row behind became `lost`, without a warning.

**Cause.** A seed has no log before its checkpoint, and `member replace` removed the last node that had it.

**Fix.** The primary refuses to replace or remove that node while it answers, and names the slot. Copying the held log would need a log that grows at its start, and was not built. From a lead of the same tester: a peer that has not applied an entry again after its restart no longer counts as having purged it, and the last successful peer is asked first. Those two changes have no reproduction.

**Tests.** `publishing/replacing_nodes_invalidates_slot`.
