# An upgrade exposes a node that listened on loopback

## Found by

A model that read the manual and the journal.

## Symptom

A node of release 0.1.0 whose name resolves to 127.0.1.1 listens on every interface after its upgrade (`access/upgrade_exposes_loopback_node`).

## Cause

Release 0.2.0 replaced that address for existing nodes too.

## Fix

At the first start of such a directory, the node writes the file `listens-on-loopback`, and keeps its addresses while that exists. A node that has run
0.2.0 keeps listening on every interface, because its group can depend on that.

## Failed attempts

None.

## Cost

One empty file, which earlier releases ignore.

## Tests

The reproduction, a long test because it needs release 0.1.0, and `test_degraded_nodes.py`.
