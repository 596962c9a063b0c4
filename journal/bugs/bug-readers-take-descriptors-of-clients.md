# Readers took the descriptors of new connections

## Found by

An independent model tester (storage).

## Symptom

`storage/readers_take_descriptors_of_new_connections`: with 560 cursors and a limit of 512 files, nobody could connect.

## Cause

Table files stayed open up to the threshold from which clients are refused.

## Fix

They keep a descriptor only below seven eighths of the limit, which leaves a sixteenth to new clients.

## Failed attempts

None.

## Cost

The slower reads without a descriptor begin slightly earlier.

## Tests

That reproduction, and `EngineResourceTest.HoldsMoreTableFilesThanTheOpenFileLimit`.
