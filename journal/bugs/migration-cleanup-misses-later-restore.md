# The cleanup script misses a later restore of the active side (open in part)

**Found by** an independent model tester (migration).

**Symptom.** A script deleted the only copy of a row at any time after such a restore, even after a repeated `finish` had found the difference. A repeated `finish` also missed a physical backup that preceded `start`.

**Cause.** The script had the result of the comparison in its text. Such a backup has no record, as the server has after `finish`, and its WAL passes the verified position.

**Fix.** The script reads a deadline from the old side's record. Each `finish` sets it to 5 minutes later, or clears it. A repeated `finish` compares again unless PostgreSQL's row of `pg_database`, which the removal of the migration's role rewrites, is newer than the comparison.
It also compares again if a compared table or partition of the active side no longer exists, by its OID, or [has another name](migration-repeated-finish-misses-replaced-table.md). `pg_restore --clean` replaces those, and reverts neither the WAL position nor that row.

**What failed.** Comparing again after each restart of PostgreSQL. The generator of migrations crashed it after `finish`, and the later updates then counted as differences.

**What remains.** With and without a restore in those 5 minutes, the old side has the same bytes, so only a connection to the active side could tell.

| Option for that connection | Result |
|---|---|
| `\connect` or `\!` in the script | Rejected by reading. The script would need a superuser's password, and would run only in `psql` |
| `finish` deletes the rows itself, and prints no script | Rejected by reading. The released `finish >cleanup.sql` lets the operator read the deletes, or run them in batches |
| A probe by `CREATE SUBSCRIPTION`, with a role that `finish` leaves on the active side | Tried, and rejected |

That probe is the only statement with which a group connects to another server. In the trial, the active side got a role and an empty publication after the comparison,
and the script's transaction created and rolled back a disabled subscription before its deletes. Each script took about 0.1 s.

| Case, one run each | Script | Copies of the row |
|---|---|---|
| No restore, from PostgreSQL, to PostgreSQL and between groups | Succeeds | 1 |
| A base backup is restored before the script | Fails at the login | 1 |
| `pg_restore --clean` before the script | Succeeds | 0 |
| A base backup is restored just after the script | Succeeds | 0 |

So the probe reads no row, and only moves the unprotected time from 5 minutes before the deletion to just after it. Its role needs `REPLICATION`: with the password in the script, the trial
created a slot on the active side. Nothing that the old side can send drops that role, so each migration would leave one, which `test_migrate.py` and `check_migration.py` reject.
Only a backup of the active side that follows `finish` protects against every restore.

A repeated `finish` still misses a backup that precedes `start` and already has the tables (`--existing-schema`), if it is a copy of a group's files whose log has passed the position, or if the restored PostgreSQL has passed the transaction id and then changed that row.
It cannot tell a restore of only the rows, into the same tables, from the application's writes.

**Cost.** An operator who takes longer repeats `finish`. If the application has dropped a migrated table or partition meanwhile, the script needs a confirmation.

**Test.** `migration/earlier_cleanup_script_ignores_later_finish`, `repeated_finish_misses_backup_before_start` and `repeated_finish_misses_restore_of_dump`. Open, and expected to fail: `migration/cleanup_misses_restore_within_deadline`.

Open, and expected to fail: `migration/repeated_finish_misses_restore_of_rows` restores only the rows.
