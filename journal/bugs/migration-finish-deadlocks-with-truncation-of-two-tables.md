# `finish` fails beside a `TRUNCATE` of two tables

**Found by** an independent model tester (migration).

**Symptom.** The `TRUNCATE` waited for 11 s, and `finish` then failed with 55P03.

**Cause.** It held one table and waited for a worker of the comparison. That kept its locks, and waited for another worker, which waited for the first table.

**Fix.** In `finish`, a worker rolls back to a savepoint after each range, which releases its locks. Each range already checks that its table has not been rewritten.

**Cost.** Two round trips for each range. A `TRUNCATE` between two ranges of a table now causes a second comparison of it, instead of waiting.

**Test.** `migration/finish_fails_beside_truncation_of_two_tables`. The tester's script waited for the lock on the first table, which is now brief. It waits for that on the second, which implied the first before the fix.
