# A large prepared decision used another gid

## Found by

An independent model tester (clients).

## Symptom

`COMMIT PREPARED /* 8 KiB */ 'second'` committed `first`: `clients/large_two_phase_statement_uses_other_gid`.

## Cause

Idle sessions share large statements by the text of their tree, which for a two-phase statement is a template without the gid.

## Fix

A transaction statement is never unloaded, and `EvictableStatement::Share` asserts that.

## Failed attempts

None.

## Cost

An idle session keeps the tree of such a statement.

## Tests

`tests/clients/test_commit_replies.py`, and the reproduction.
