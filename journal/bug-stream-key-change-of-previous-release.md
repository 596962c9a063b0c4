# A type change by an earlier release altered the stream's key texts

## Found by

An independent model tester (change stream).

## Symptom

A `put` had the key `1.50` and its `delete` `1.5`, so the consumer kept the row.

## Cause

Releases 0.1.0 and 0.2.0 remove the scale or length of a primary key without the [rewrite](bug-stream-key-modifier.md) that the stream needs.

## Fix

The command fails at a definition that removes the modifier within one keyspace.

Open: those releases store no earlier definition at that change. A stream that starts after its commit, and after the table's previous definition in the
log, has only the later one and cannot detect it.

## Failed attempts

None was built. Key texts without the modifier would cover the open case, but every `put` with a `char(n)` or `numeric(p, s)` key would then need a `key`
that differs from the text that existing consumers have stored.

## Cost

A consumer that matches keys by their text must start from a copy.

## Tests

`restores/stream_key_changes_under_previous_release`. `restores/resumed_stream_misses_key_change_of_previous_release` is open.
