# One upgrade policy

## Problem

Release 0.3.0 could share a group with 0.1.0 and 0.2.0, and return to either. A review counted 483 lines in 156 files that name an earlier release or format.
Much of that code predicted what an old release would misread, for example with a list of every function of 0.1.0. The predictions were incomplete: reproductions of
a failed return, and of a lost commit in a mixed group, stayed open. A fourth format would have added three more pairs of releases.

## Decision

A rolling upgrade, and the return from it, exist only from format 3. An older group stops all nodes. Stored data of every release still opens.

| Question | Options | Choice and reason |
|---|---|---|
| Where is an old group converted? | Each node converts its files at its start; or the primary converts through the log | The log. Nodes stop at different indexes, so the replay of old DDL would overwrite a local conversion |
| To which format? | 4, which needs no `upgrade finalize`; or 3 | 3. A group that runs 0.3.0 without a finalization has peers that support only 3, so its first new primary could neither convert nor serve. Also, every upgrade ends with the same command |
| Where are old peers refused? | In a handshake; or for each consensus message | For each message. The transport has no handshake beyond TLS, and 0.3.0 could not send a new one. Every message already has `supported_group_format` |
| When does the catalog pass run? | Before the format is raised, inside the administrator's call, as in 0.3.0; or after it, in the background | After it. The steps store fields that 0.3.0 drops or misreads. A scan can outlast any call, and a restored group needs the pass without a command |
| One transaction, or one per object? | | One per object, under `SHARE UPDATE EXCLUSIVE` with a lock timeout of 100 ms. Prepared payments do not conflict with that mode, and a failover repeats at most one table |

`DatabaseDefinition::catalog_format` records the end of the pass. The steps need no cursor, because each is idempotent.

## What did not work as planned

- **"The primary converts before it serves" can deadlock.** The conversion from format 1 writes the database's catalog row. A prepared `GRANT ON SCHEMA public` locks that row,
  its commit would overwrite the new field, and only a session can decide it. Amending the prepared record is impossible for a large transaction, and 0.3.0 would not read
  the field from another row. So in that case the primary accepts sessions that only read and decide.
- **`ConvertVersion1Table` stays in the decoder.** The plan was to make it a step. But 0.3.0 finalized groups without rewriting the tables of 0.1.0, and this release serves them
  before any step can run. Prepared DDL of 0.1.0 can also commit after the pass. The prefix `/* version 1 */` stays for the same reason.
- **`has_version1_origin` stays the one stored flag.** A primary of 0.3.0 drops unknown fields when it stores the database, so separate flags would not survive a rolling upgrade.
  The decoder derives `has_c_ctype`, `has_version1_view_oids` and `has_version1_expressions` from it, and SQL code reads only those.
- **A joining node could publish the newest format.** Its membership is empty until it applies the entry that adds it, an empty `Membership` has `kLatestGroupFormat`, and a published
  format never decreases. This was found by reading, and not reproduced. Such a node now publishes format 1.
