# A resume token of 0.2.0 disables the check of key changes

## Found by

An independent model tester (change stream fixes).

## Symptom

A running follower that has resumed from such a token deletes `1.5` after a `put` of `1.50`, and does not fail.

## Cause

Since [the check uses the printed keys](bug-resume-token-lacks-key-modifiers.md), a token without a second part means that no key with a modifier was printed.

## Fix

A token without a second part means that the consumer can have keys of every table.

## Failed attempts

None was made.

## Cost

A stream that has resumed from such a token also fails at the change of an empty table.

## Tests

`restores/previous_release_token_disables_key_check`.
