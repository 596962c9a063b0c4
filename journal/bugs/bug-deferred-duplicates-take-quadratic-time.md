# Temporary duplicates of a deferred key took quadratic time

## Found by

An independent model tester (locks).

## Symptom

`COMMIT` took 12 s after 12,000 rows had shared one value of a deferred unique column and had been renumbered.

## Cause

Each row has an event for the same key, and each check scans all the deleted entries of that key.

## Fix

One run of the deferred events checks a key once. A new key event, which every new duplicate has, discards its own key, and a nested run all passed keys. Other writes of triggers do not, because they cannot add a duplicate.

## Failed attempts

None.

## Cost

Up to about 4 MiB of passed keys during the run. A trigger that adds and deletes a duplicate of one key for each row is still quadratic: the test of each new entry scans the deleted ones. That needs a write set cursor that skips deleted ranges, for which there was no time.

## Tests

`transactions/deferred_duplicates_take_quadratic_time`, `writes/trigger_duplicates_passed_deferred_key`, `transactions/deferred_trigger_repeats_checks_of_other_key`, and the open `transactions/deferred_trigger_duplicates_one_key_for_each_row`.
