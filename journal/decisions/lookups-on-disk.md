# Lookups in data that exceeds memory

## Problem

A ledger with random UUIDs of 12 GB in 800 MiB had a p99 of 549 ms at 8,000 commits/s in release 0.3.0. The uniqueness lookups of its postings follow
`FOR UPDATE` on a merchant, so each disk read causes a convoy. A history page read its 20 rows one after another.

## Options for the uniqueness lookup

| Option | Result |
|---|---|
| A filter of all keys of each unique index | Not built: 25 GB for 20 billion keys at 10 bits, and wrong unless rebuilt after each restart, promotion, seed and ingestion |
| A child key is absent because its parent is new | Not built: an orphan, which a trigger that skips a cascade can leave, would be overwritten |
| Scan the child's key prefix when the parent is inserted | Not built: a scan uses no filter, so it reads each level |
| A key that contains a UUID which this transaction has just generated | Chosen. It needs no state beyond the transaction |

`GeneratedUuids` has the transaction's last four results of `gen_random_uuid()`, each with the published index of that time. An insertion still takes the key's lock.
It skips the engine only if the row cache proves that no later entry has written the key, and the catalog is unchanged. So a UUID that another session has
learned and inserted is still a duplicate. What remains is a collision of 122 random bits: about 4e-27 for one insertion among 20 billion keys.
The index is mixed into the UUID, because a process that resumes from a memory snapshot repeats its random bytes. UUIDs of the client gain nothing.

The row cache had one write bound for each keyspace and shard. In a busy ledger it follows the published index, which would defeat the proof during a lock wait.
Each shard now also has 256 bounds by key hash. That change was not measured by itself.

## Overlapped row lookups

After a row of an index scan has needed the disk, the scan reads the next rows as a batch, up to its `LIMIT`. Each suspended lookup starts another fiber on the
same event loop, so cached rows start none. The uniqueness and foreign key checks of one statement are still serial.
