# A restored PostgreSQL server accepts writes beside the active side

**Found by** an independent model tester (logical replication).

**Symptom.** After the restore of a base backup that preceded the cutover, both sides accepted writes until `finish`.

**Cause.** The fence is created in the cutover, so the backup lacks it.

**Open. A fix was tried and removed.** `start` gave each table of a PostgreSQL side a statement trigger. It refused writes if the side was active, had no slot, and had a `backup_label.old` that was newer
than the trigger. The recovery from a base backup renames that file, but so does the first start of a standby. So a lossless switchover to a standby that was created or rewound after `start` refused all
writes until an operator acted. The label's content cannot separate the two: both are base backups without the slot. A tester then found four more failures:
[open sessions](migration-restore-guard-refuses-open-sessions.md), [`chown`](migration-restore-guard-refuses-after-chown.md), [a `start` that never ends](migration-start-starves-behind-writers.md) and
[a wrong message](migration-cutover-reports-guarded-source-writable.md). Those could be fixed, but the outage after an ordinary failover could not. The trigger covered one kind of restore, which an operator
starts and can follow with `finish`. A failover has no operator, so the trigger was worse than the bug.

| Option | Result |
|---|---|
| Refuse without the slot | Rejected. A failover, or an operator who drops the slot to free the disk, would stop all writes |
| Refuse after a restart until the follower connects | Rejected. The active side would depend on the follower |
| Create the source's triggers before its slot | Failed in `start_cannot_be_repeated_after_failover`: both wait for open writers, and the slot blocks none |

**Cost of the trigger.** An `UPDATE` of one row in a PL/pgSQL loop took 11.2, 11.3 and 11.4 µs instead of 7.4, 8.0 and 8.3 µs. While a table had an open writer, `start` delayed the others for 100 ms in each second.

**A copy of the files.** These two runs end with the same bytes in the data directory:

1. Stop the active server, and start it. No cutover happens, and the follower is down. The server must accept writes.
2. Stop the active server, and copy its files. Start it, and cut over. Restore the copy, and start it while the other side is unreachable. The server must refuse writes.

**A base backup.** These two runs start the same bytes, with the same `backup_label` and without the slot:

1. Take a base backup of the active server after `start`. No cutover happens. The server is lost, the operator restores the backup, and the follower is down. The server must accept writes.
2. Take that backup, cut over, and restore it while the other side is unreachable. The server must refuse writes.

Refusing in both is safe, and is what the removed trigger did. It also refused after each promotion of a standby, which begins as such a backup.

So no check on that server can separate them, and asking the other side would make each restart depend on it. A backup that precedes `start` has no trace of the migration.
A restored group also accepts writes. It has another id, but a trigger would add work to each of its statements, and none was tried. In all these cases the cleanup script needs a confirmation if the restored side has accepted a write, [also a deletion](migration-finish-misses-deletion-without-stream.md).

**Test.** Open, and expected to fail: `migration/restored_postgresql_accepts_writes_before_finish` and `migration/restored_file_copy_accepts_writes_before_finish`.
