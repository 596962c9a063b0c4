# An independent reading of index builds and bulk loads

A model that had written none of the code of [index-builds.md](../decisions/index-builds.md) listed each shortcut with its precondition.

| Pass | Questions | Findings |
|---|---|--:|
| 1 | Who else reads an invalid index, writes a watched table, or depends on a keyspace id? Which limits does an amendment bypass? | 7 |
| 2 | Seeds, restores, peers of 0.1.0, cancellation, compact locks and cascades in amended prepares, the fast input paths | 0 |
| 3 | Random spilled transactions with cursors, savepoints, `COPY` and rewrites, against PostgreSQL; the encrypted file format | 0 |

## Preconditions that nothing checked

| Shortcut or retained state | Precondition | Effect without it | Fix |
|---|---|---|---|
| The check of a deferrable key locks it in the index's keyspace | No writer is open when the keyspace changes | **After `REINDEX CONCURRENTLY`, two transactions could commit one key** | The lock has the id of the index |
| `ON CONFLICT DO NOTHING` without a target trusts each unique entry | An invalid index has no stale entry | **XX002 for a free key**, during a build and after an interrupted one | It locks the entry, and compares the row again |
| A partition omits its invalid arbiters | They refuse no row | **23505 instead of doing nothing** | They are arbiters too |
| An amendment bypasses the write set | Its keys are within the size limit | **The index became valid, and the row could not be deleted** (54000) | The build waits for that prepare |
| The same | Its entries are few | A GIN index multiplied a record's size, outside the memory quota of the prepares | A limit of 2 MiB, and the quota |
| A watch learns of a large commit from its `ROW EXCLUSIVE` lock | Every writer takes that mode | `REFRESH MATERIALIZED VIEW CONCURRENTLY` between the first two steps would leave **a valid index of the old rows**. Only read: an attempt did not win the lock there | Stronger modes count |
| A write to a partition needs each index expression in its plan | The index is maintained | A needless 40001 at the start of a concurrent build. Only read | Unmaintained indexes are skipped |

`tests/faults/test_online_indexes.py` now generates writes at each isolation level, with savepoints, prepares, reservations and large commits. It
builds, rebuilds and drops five kinds of index meanwhile, kills primaries, and compares each index with its table after each build.

## Preconditions that hold

| Shortcut or retained state | Why it is safe |
|---|---|
| An unlocked write leaves the row cache alone | The cache keeps an absent key only while it is locked or has an unpublished dependency |
| An early build discards the staged files of its write | A replay publishes nothing, and so starts no build, until it has passed the engine |
| A build keeps a reference to the primary's state between transactions | A connection never attaches to a second epoch |
| The nonce of an encrypted segment is its index and size | Each creation draws a salt, a reopened file is read-only, and a download restarts a partial file. A failed write cannot be repeated at its offset |
| The key of an encrypted file omits its directory | A backup's description has its end index and the checksums of its files |

## Not solved

- The block index of a spilled run stays in memory, and the size of a load is no longer limited: one key for every 2 to 32 KiB.
- An index expression that fails on a prepared row fails the build, even if that transaction is then rolled back. PostgreSQL waits.
