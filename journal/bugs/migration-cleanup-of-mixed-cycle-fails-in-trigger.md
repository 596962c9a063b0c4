# The cleanup of a cycle with several owners fails in a trigger

**Found by** an independent model tester (roles). **Open.**

**Symptom.** The script fails with 42501, and changes nothing, if a `DELETE` trigger in a cycle of foreign keys with several owners writes to another table.

**Cause.** One statement deletes from the whole cycle, so it and its triggers run as a temporary role with privileges on only those tables.

**Why it is open.** There was no time for a safe fix, and none was tried. Running as one of the owners would give its privileges to the other's triggers.
The role needs the privileges that all owners have, on tables, columns, sequences and functions. That must exclude tables with row security, which the role bypasses on PostgreSQL.

**Workaround.** Give the tables of the cycle one owner, and repeat `finish`.

**Test.** `tests/bugs/migration/cleanup_of_mixed_cycle_fails_in_trigger.py`, with the flag `open`.
