# The restored source of a split issues the ids of the target

**Found by** an independent model tester (migration).

**Symptom.** After a restore to before the cutover, `finish` and its script, both sides issued the same values of a shared sequence.

**Cause.** `FenceRestoredSide` handled only the sequences that move.

**Fix.** `RepeatSequenceDivision` gives the restored side the other half, from the step in the target's record, and continues it after the target's value.
The target keeps its series, of which a later split can have given a part to a third side.

**Cost.** None. Values that the restored side has issued before `finish` can still be repeated ones.

**Test.** `migration/restored_source_of_split_repeats_ids`.
