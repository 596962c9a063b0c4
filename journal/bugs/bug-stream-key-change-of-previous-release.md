# A type change by an earlier release altered the stream's key texts

## Found by

An independent model tester (change stream).

## Symptom

A `put` had the key `1.50` and its `delete` `1.5`, so the consumer kept the row.

## Cause

Releases 0.1.0 and 0.2.0 remove the scale or length of a primary key without the [rewrite](bug-stream-key-modifier.md) that the stream needs.

## Fix

The command fails at a definition that removes the modifier within one keyspace.

Those releases store no earlier definition at that change, so a resumed stream needs [a later fix](bug-resume-token-lacks-key-modifiers.md).

## Failed attempts

None was built. Key texts without the modifier would cover the open case, but every `put` with a `char(n)` or `numeric(p, s)` key would then need a `key`
that differs from the text that existing consumers have stored.

## Cost

A consumer that matches keys by their text must start from a copy.

## Tests

`restores/stream_key_changes_under_previous_release`.
