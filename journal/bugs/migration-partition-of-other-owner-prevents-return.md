# A partition of another owner stops the subscription of PostgreSQL 18

**Found by** an independent model tester (migration).

**Symptom.** With `--table` for the root, each change after the cutover failed with "permission denied", so no return was possible.

**Cause.** Version 16 or later applies a change as the root's owner, and checks that role's privileges and row security on the partition.

**Fix.** `start` and `cutover` refuse such a partition. Applying as the subscription's owner would run the owners' functions as a superuser.

**Test.** `migration/partition_of_other_owner_prevents_return`.
