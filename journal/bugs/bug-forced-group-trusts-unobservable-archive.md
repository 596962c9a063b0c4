# force-new-group trusted an archive that could not show a primary

**Found by** an independent model tester (restores and forced groups).

**Symptom.** Behind a partition, the command founded a second group: before group format 5 beside a primary with a longer `log_archive_interval_ms`, and without the repository's key beside an idle one.

**Cause.** It took a progress record without an interval, or one that it could not decrypt, for the absence of a primary.

**Fix.** It refuses in both cases. `--accept-unverified-archive` overrides only that check, so the fork record is still written where the key permits it.

**Rejected.** A longer observation: a primary of release 0.4.0 with any interval leaves the same files as a dead one. A comparison of the encrypted bytes: it shows neither the interval nor a fork record.

**Cost.** A group with an archive needs the option until `upgrade finalize`, and so does one with a readable repository of another key.

**Tests.** `backup/force_new_group_misses_longer_interval_before_finalization`, `backup/force_new_group_without_key_misses_idle_primary`.

Open, and expected to fail: `backup/force_new_group_refuses_beside_repository_of_former_key` shows that cost after a change of the key.
