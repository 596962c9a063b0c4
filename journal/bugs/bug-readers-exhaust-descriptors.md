# Readers took the descriptors that the node needs

## Found by

An independent model tester, who checked the fixes of upgrades and storage.

## Symptom

`storage/readers_exhaust_descriptors_and_stop_node`: with a cursor on each of 560 tables and a limit of 512, a large commit stopped the node.

## Cause

RocksDB's `max_open_files` does not bound the files that iterators use.

## Fix

A table file whose descriptor would be in the last sixteenth of the limit, which clients leave free too, holds none: `ReopeningTableFile` opens it for
each read.

## Failed attempts

None.

## Cost

Reads of such a file are slower and never cache-only; not measured. While readers hold the other descriptors, new clients get 53300,
superusers too. See [the later fix](bug-readers-take-descriptors-of-clients.md).

## Tests

That reproduction, and the cursors of `EngineResourceTest.HoldsMoreTableFilesThanTheOpenFileLimit`.
