# An independent reading of long scans, cold reads and partitions

A model that had written none of this code read the parallel scans, learned plans, direct reads, compaction pacing, the deletion of
dropped keyspaces, and triggers and foreign keys on partitioned tables. The references were the source of RocksDB 7.8.3 and a running PostgreSQL 15.

The first pass found 5 defects and the second 2. The third found one in the audit, and none in the server. The long differential tests found the ninth.

| | Unchecked precondition | Effect | Fix |
|--:|---|---|---|
| 1 | A lock on a referenced table blocks its writers. Those who name a partition do not lock that table | **Rows without a parent** after `ATTACH` of a referencing partition. `DETACH` had the same gap | `LockAgainstWriters` |
| 2 | The event of an updated key has a new row | **A crash** when a `BEFORE INSERT` trigger skipped a moved row of a referenced table | 0A000, because PostgreSQL leaves the references dangling |
| 3 | The insert trigger of a moved row does not read the table | It saw the old version, so **a trigger that skips duplicates deleted the row** | The deletion comes first |
| 4 | An oldest snapshot of sequence number 0 means that there is none | By reading: a snapshot of the empty database let files be deleted under later snapshots | The number of snapshots is read too |
| 5 | `soft_pending_compaction_bytes_limit = 0` always allows parallel compactions, as a comment in RocksDB says | `SanitizeOptions` replaces 0 by the hard limit. The backlog that starts them rose from 16 to 64 GiB, and no slowdown preceded its write stop | The default again; not measured |
| 6 | A deferred check reaches every referencing row | **Rows without a parent** after a `DELETE` and a `DETACH` in one transaction, as in PostgreSQL | 55006 |
| 7 | Few scans are open | 300 cursors held 91 MB outside every budget, and 165 MB more on a secondary index | 64 permits for each process: 31 and 7 MB |
| 8 | The audit's `DROP INDEX` succeeds | A correct 55000 from the later `ALTER INDEX ... ATTACH` counted as a violation | Accepted only after that failure |
| 9 | A moved row needs its new partition before its triggers run | 23514 although a `BEFORE DELETE` trigger would have skipped the row | Routing follows that trigger |

For 7, a charge to the memory budget would refuse queries for an optional buffer. With permits, idle cursors can instead make other scans slower.

`test_partitioned_foreign_keys.py` now races writers with `ATTACH` and `DETACH` on both sides of a key. It found a row without a parent in
the earlier code, and none in 30,000 transactions afterwards. The differential generator now combines triggers with references.

## Checks without a finding

- Two runs of about a minute under ThreadSanitizer: forward, backward and index scans, with writes, timeouts and switchovers, and in one run page cache
  evictions. A third run killed nodes, and ended with `verify`. A replica's snapshot read a dropped table completely.
- Learned plans across values, settings, roles, row security, own writes and savepoints.
- Rechecks of writes that find their rows before they lock, and write skew through a prefetched scan.
- By reading: a checkpoint cannot have a file deletion without the row that hides its keyspace, and the pacer delays no flush.

## Left

- `SET CONSTRAINTS name IMMEDIATE` before the creation of a partition also applies to that partition's rows if they are written through the partitioned table. In PostgreSQL they stay deferred.
- A row that references itself with `ON UPDATE CASCADE` can move to another partition. PostgreSQL returns 23503.
- The audit accepts 42P01, 42P07 and 42809 from a partition change without asking its model.
