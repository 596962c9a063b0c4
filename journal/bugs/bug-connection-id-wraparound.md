# The connection counter wrapped and aborted the node

## Found by

An independent model tester (runtime).

## Symptom

`runtime/connection_identifier_wraps_and_aborts_node`, which advances the counter in the server's memory.

## Cause

Only sessions skipped zero and live identifiers, and only those of other sessions. Internal transactions used the raw counter.

## Fix

`ConnectionRegistry`, which knows every live connection, allocates all identifiers.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`ConnectionRegistryTest.WraparoundSkipsZeroAndLiveIdentifiers`, and the reproduction. Its `--full` mode, which takes hours, was not run.

The reproduction could exit with 0 without having found the counter. It now raises an error then, and also unless a new session's identifier
shows the wraparound.
