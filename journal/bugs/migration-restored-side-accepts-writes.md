# A restored PostgreSQL server accepts writes beside the active side

**Found by** an independent model tester (logical replication).

**Symptom.** After the restore of a base backup that preceded the cutover, both sides accepted writes until `finish`.

**Cause.** The fence is created in the cutover, so the backup lacks it.

**Fix.** `start` gives each table of a PostgreSQL side a statement trigger. It refuses writes if the side is active, has no slot, and has a `backup_label.old` that is newer than the trigger.
The recovery from a base backup renames that file. `finish` then fences the side, or lifts the refusal if no cutover has followed the backup.

| Option | Result |
|---|---|
| Refuse without the slot | Rejected. A failover, or an operator who drops the slot to free the disk, would stop all writes |
| Refuse after a restart until the follower connects | Rejected. The active side would depend on the follower |
| Create the source's triggers before its slot | Failed in `start_cannot_be_repeated_after_failover`: both wait for open writers, and the slot blocks none |

**Cost.** An `UPDATE` of one row in a PL/pgSQL loop took 11.2, 11.3 and 11.4 µs instead of 7.4, 8.0 and 8.3 µs. `start` of 601 tables took 3.9 s before and after.
While a table has an open writer, `start` delays the others for 100 ms in each second. `finish` locks each table to drop the trigger, now also before a cutover.
A promoted standby that was created or rewound after `start`, and lacks the slot, refuses writes until `finish`.

**What remains.** These two runs end with the same bytes in the data directory:

1. Stop the active server, and start it. No cutover happens, and the follower is down. The server must accept writes.
2. Stop the active server, and copy its files. Start it, and cut over. Restore the copy, and start it while the other side is unreachable. The server must refuse writes.

So no check on that server can separate them, and asking the other side would make each restart depend on it. A backup that precedes `start` has no trace of the migration.
A restored group also accepts writes. It has another id, but a trigger would add work to each of its statements, and none was tried. In all these cases the cleanup script keeps the accepted rows.

**Test.** `migration/restored_postgresql_accepts_writes_before_finish`, `migration/restore_guard_refuses_only_restored_server`.
Still open, and expected to fail: `migration/restored_file_copy_accepts_writes_before_finish`.
