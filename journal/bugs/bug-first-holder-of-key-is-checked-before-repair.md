# The first row with a deferrable key is checked before its trigger

- **Found by:** an independent model tester (triggers), in one of about 140,000 generated transactions that it compared with PostgreSQL 15.
- **Symptom:** One statement gives two rows the same key, and the trigger of the first deletes the second. PostgreSQL commits, and TallyDB fails with 23505. No duplicate is stored. With a deferred trigger, release 0.4.0 commits too.
- **Cause:** `TriggerQueue::RunKeyCheck` looks for a duplicate after the statement, so both rows have a check. PostgreSQL looks at each write, so only the second has one.
  The regression probably came with [PostgreSQL's order of deferred checks](bug-deferred-unique-check-precedes-trigger.md); it was not bisected.
- **Fix:** None was attempted. It would omit the check of the first row, and a mistake there stores duplicates; no time was left to test that. Undoing the order would bring back several needless errors in more usual statements.
- **Tests:** `transactions/first_holder_of_key_is_checked_before_repair` and `transactions/caught_key_error_changes_rows` (open).
- **Not examined:** about 20 generated transactions that PostgreSQL refuses and TallyDB commits without a duplicate.
