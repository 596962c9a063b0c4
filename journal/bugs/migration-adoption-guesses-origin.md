# A migration of 0.4.0 with a wider target cannot return

**Found by** an independent model tester (logical replication).

**Symptom.** The return was refused for different columns.

**Cause.** That release did not store which side was the source of `start`, and the adoption guessed it from the kind of the follower.

**Fix.** The side with the narrower columns is the origin.

**Cost.** None.

**Test.** `tests/bugs/migration/adopted_migration_with_wider_target_cannot_return.py`.
