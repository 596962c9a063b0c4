# `finish` fails forever after a restore of the active side

**Found by** an independent model tester (migration).

**Symptom.** After `finish` and a restore of the active side to before the cutover, both sides refused writes, and each `finish` said to finish the migration.

**Cause.** The old side became active only if its subscription showed that the restored side had the original's address, and `finish` had dropped that.

**Fix.** `finish` stores the address in the old side's record, and a finished side that still has its rows can become active.

**Cost.** None.

**Test.** `migration/finish_fails_after_finish_and_restore`.
