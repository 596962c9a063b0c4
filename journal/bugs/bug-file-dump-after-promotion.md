# `log dump --data-dir` printed later definitions after a promotion

## Found by

An independent model tester (change stream).

## Symptom

On a recently promoted node, rows had later column names or appeared as `keyspace_<number>`, with exit code 0.

## Cause

A read-only engine replays the write-ahead log, which a replica bypasses. So it had the DDL of the primary, but not the table history that the node
had applied as a replica.

## Fix

The command adds the history rows of the log after the durable point to those of the engine. Ignoring the write-ahead log would not cover table files
that a crash recovery has written from it.

## Failed attempts

None.

## Cost

The entries after the durable point are read twice (not measured).

## Tests

`restores/file_dump_misses_definitions_after_promotion`.
