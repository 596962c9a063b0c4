# `finish` misses a deletion when no stream runs

**Found by** an independent model tester (migration) for the disabled subscription, and a model developer for the restored old side.

**Symptom.** The cleanup script ran without a confirmation, although only the old side had a confirmed `DELETE`. Either the active side had been restored beside a disabled subscription, or the old side had been restored and had accepted it.

**Cause.** `finish` accepted further rows of the active side wherever it inferred that the old side lagged.

**Fix.** The sides must be equal. The subset comparison, its stored flag and the inference are deleted.

**Rejected.** Accepting further rows if the slot has confirmed the applied position. A copy's snapshot is later than that position, and each earlier inference from history had failed.

**Cost.** A migration that ends without a stream needs the confirmation after any later write of the active side. `cleanup_needs_each_row_on_active_side` expected none for insertions, which have the same rows as a lost deletion.

**Test.** `migration/finish_misses_deletion_without_stream`.
