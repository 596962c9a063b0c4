# Parse messages that waited for a table lock got the node killed

## Found by

An independent model tester (memory).

## Symptom

4,000 inserts with distinct comments behind an open `ALTER TABLE` used 323 MB, with a bound of 224 MB.

## Cause

Parse compiled the statement and waited for the table lock, but admission began at Bind.

## Fix

Parse and Describe are admitted before the compilation. A queued one holds its parse tree, so a statement is also refused at the entry of a queue if the node is far above its limit.

One run peaked at 203 MB.

## Tests

`resources/waiting_parses_exceed_memory_bound`.
