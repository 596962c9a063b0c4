# A refused INSERT made two groups issue the same ids

**Found by** an independent model tester (logical replication).

**Symptom.** After a second split, both new groups issued the same series.

**Cause.** The cutover took a called sequence for the owner of its series. Its definition was a copy of a third group's series, and the INSERT had called `nextval` before the fence refused it.

**Fix.** `start` records the target's called sequences, and none for a copied schema. Only those can keep their series. A copied sequence that is called before a later `start` still counts as an owner. Moving it into the source's series was rejected, because a target that uses it before the cutover would then repeat the source's ids.

**Test.** `tests/bugs/migration/refused_insert_makes_split_share_ids.py`.
