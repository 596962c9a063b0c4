# Where transaction state lives

These choices were made by reasoning about the design's limits. The rejected options were not built, so they have no figures.

## One table for locks, pending versions and the row cache

Early lock release needs the newest version of a key next to its lock. Keeping the entry after publication makes the same table a
row cache: a hit costs one hash lookup that the lock needs anyway, and a miss 6.9 µs in the engine. Inserted keys leave as soon as
they are published, because ledger rows are rarely read again and would displace the accounts. The table belongs to one epoch and
is abandoned at a step-down, which is simpler than proving that a cleanup misses nothing.

## REPEATABLE READ after an eviction

A writer must fail if the row has any newer version.

| Option | Why not |
|---|---|
| Compare values | Misses `UPDATE t SET x = x`, which applications use to force a conflict |
| A version number in every row | 8 bytes per row in the log and the engine, for a level that the main job does not use |
| Pin entries while an older snapshot exists | One long transaction exhausts the memory |
| Fail whenever the entry is gone | A long batch job could never finish under load |

Chosen: each shard keeps an upper bound of the evicted write indexes, and only a snapshot older than that bound asks the engine
for the key's sequence number.

## SERIALIZABLE

PostgreSQL tracks read-write dependencies and aborts on dangerous structures. Here visibility order is log order, so a simpler rule
is enough: a writer is sequenced only if nothing that it read was written since its snapshot, and a read-only transaction is never
checked. This aborts some schedules that PostgreSQL accepts. A prepared transaction cannot abort, so its read set is stored in its
prepare record and fails later writers. Testing each open prepare in turn made a commit's cost linear in their number; the validator now
keeps the union of their keys and ranges with reference counts. With up to 15,000 open prepares, each further 1,000 cost 1.2 to 1.4 s of CPU
in an unoptimized build, without a trend.

## Prepare records by slot

Keyed by gid, each decided transaction leaves a tombstone in the range that a promotion scans, so failover time would grow with the
two-phase traffic since the last full compaction. Records are keyed by a reused slot number instead, which bounds the distinct keys
by the peak number of open prepares.

## A row whose primary key changes during a lock wait

Rows are stored by primary key, so such an update is a deletion and an insertion, and a waiter first took it for a `DELETE`.
`UPDATE ... WHERE code = 'b'` then changed no row, and deleting a parent left its moved child as an orphan. Both were reproduced.

| Option | Result |
|---|---|
| A forwarding key in the deletion | Exact, but changes the log and prepare formats. Not built |
| 40001 for every row that vanishes | Fails ordinary concurrent deletes. Not built |
| Run the query again with a new snapshot | Chosen for foreign key queries, which are idempotent |
| 40001 if a per-table bitmap in memory has the vacated key | Chosen for other statements. The bitmap misses a change that was prepared before a failover, so every exclusive lock of a restored prepare counts as such a key too |

A flag in the write set and the prepare record would make the restored half exact. It was not built: a committed move still needs
the bitmap, because its write set is gone when the waiter wakes, so the flag adds a format and removes nothing. Both halves are one
class, `MovedKeyFilter`. A history of removed rows has since replaced it ([row-locking.md](row-locking.md)).

## Logins

Stock pgbench 15 needed 16 s for 3,000 logins, all of it client CPU for 4,096 SCRAM iterations each, and it counts that time against
`-T`: a 12 s run committed nothing. Lowering the count for everyone would lock out pgJDBC (42.5.5 fails with "iteration must be
>= 4096"). The generated password now has a second verifier with one iteration for libpq clients: 0.46 s.
