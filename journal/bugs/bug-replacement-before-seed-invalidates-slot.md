# `member replace` could remove the last node with a slot's log

**Found by** one failure of `publishing/replacing_nodes_invalidates_slot` on a loaded machine, before the code was released.

**Symptom.** The replacement was not refused, and the slot became `lost`.

**Cause.** The check took every successful response of a member for the entry. A new node responds with no entries from its joining until the download of its seed starts, and that seed omits the entry. The window is short: 42 further runs passed, 36 of them on two shared cores. The first guess, the whole duration of the seed, was wrong, because a node responds with an error during the download. The failed run's logs were not read, so its cause is inferred.

**Fix.** An empty response counts only if the primary has not applied the entry either, or if the member is a voter and the primary's log has the entry.

**Test.** `publishing/replacement_during_seed_invalidates_slot` keeps the donors from creating a checkpoint, and fails without the fix.
