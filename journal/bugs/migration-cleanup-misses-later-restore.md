# The cleanup script misses a later restore of the active side (open in part)

**Found by** an independent model tester (migration).

**Symptom.** A script deleted the only copy of a row at any time after such a restore, even after a repeated `finish` had found the difference. A repeated `finish` also missed a physical backup that preceded `start`.

**Cause.** The script had the result of the comparison in its text. Such a backup has no record, as the server has after `finish`, and its WAL passes the verified position.

**Fix.** The script reads a deadline from the old side's record. Each `finish` sets it to 5 minutes later, or clears it. A repeated `finish` compares again unless PostgreSQL's row of `pg_database`, which the removal of the migration's role rewrites, is newer than the comparison.

**What failed.** Comparing again after each restart of PostgreSQL. The generator of migrations crashed it after `finish`, and the later updates then counted as differences.

**What remains.** With and without a restore in those 5 minutes, the old side has the same bytes, so only a connection to the active side could tell.

| Option for that connection | Result, by reading |
|---|---|
| `\connect` or `\!` in the script | Rejected. The script would need a superuser's password, and would run only in `psql` |
| A probe by `CREATE SUBSCRIPTION`, with a role that `finish` leaves on the active side | Not built. A replication role would remain there until a further step |

Neither protects against a restore just after the deletion. Only a backup of the active side that follows `finish` does.
A repeated `finish` still misses a backup that precedes `start` if it is a copy of a group's files whose log has passed the position, or if the restored PostgreSQL has passed the transaction id and then changed that row.
It also misses `pg_restore --clean` of such a dump, which reverts neither the WAL position nor that row. There was no time for a fix.

**Cost.** An operator who takes longer repeats `finish`.

**Test.** `migration/earlier_cleanup_script_ignores_later_finish` and `repeated_finish_misses_backup_before_start`. Open, and expected to fail: `migration/cleanup_misses_restore_within_deadline` and `repeated_finish_misses_restore_of_dump`.
