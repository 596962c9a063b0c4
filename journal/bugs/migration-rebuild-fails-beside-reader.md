# A cutover's rebuild fails beside a reader of the target

**Found by** an independent model tester (migration).

**Symptom.** A read transaction of a few seconds on a PostgreSQL 15 follower failed a cutover with `--timeout 60`.

**Cause.** The rebuild had the four short attempts of a fence's DDL.

**Fix.** Before the fence, it repeats them until `--timeout`.

**Cost.** Other users of that table on the target queue behind each attempt.

**Test.** `migration/cutover_fails_beside_reader_of_target`.
