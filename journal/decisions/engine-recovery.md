# What the engine trusts after a crash

## Problem

Every commit group is prepared in RocksDB, which writes it to a write-ahead log that can recover with holes (H30, H31). The
replication log already holds the same rows durably.

## Options

| Option | Outcome |
|---|---|
| Sync the write-ahead log periodically and call that the durable index | Replicas would need the write-ahead log too, and every row would be written to the disk once more. Rejected |
| Trust only flushed table files, and replay from there | Chosen. The durable index advances with each flush for free, and replay covers at most three memtables |

The first version added an unused column family, which makes RocksDB sync each closed write-ahead file before a flush (H32).
That is a burst of about 25 MB per flush. It only protected against a branch that reappears as prepared although its rows are
durable, and recovery rolls such a branch back anyway. It was removed; I did not measure that change alone.

## Errors

RocksDB's paths after a write error resume by themselves, and can delete the valid MANIFEST (H34). Instead of auditing each,
the file system wrapper freezes the directory at the first error and reports success to RocksDB, while the engine reports the
error to its caller. Every error then reduces to a crash.

## Wrong assumptions

| I assumed | Found by | Fact | Fix |
|---|---|---|---|
| `kSkipAnyCorruptedRecords` opens any torn file | Power-loss test | It keeps a stale hash after a dropped fragment and rejects the next intact record. My test had no record that spanned blocks | Read each file only up to its first damage |
| RocksDB syncs names in a safe order | Power-loss test | It renames `CURRENT` before the new MANIFEST's name is durable | Sync the directory first |
| A MANIFEST is either valid or refused | Reading the same reader code | A truncated one silently opens an older state, and a torn one is refused | Store its synced size |
| A failed iterator works again after `Seek` | A test that passed or failed with the page cache | It repeats the error | Replace the iterator |
| The conflict check sees ingested rows | Conformance test | Not while the memtable is older than the snapshot | Replace the memtable |
| An ingested file can request its compaction | A bulk `DELETE` whose space stayed | The request is ignored | Request it from a listener |

## Reads on an event loop

RocksDB's `kBlockCacheTier` would send every page cache hit to another thread, and its "incomplete" status passes through the
iterator code that loses errors (H35). The table file class uses `RWF_NOWAIT` instead, and records the miss outside RocksDB.
