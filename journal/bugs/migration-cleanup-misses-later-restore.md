# The cleanup script misses a later restore of the active side (open in part)

**Found by** an independent model tester (migration).

**Symptom.** A script deleted the only copy of a row at any time after such a restore, even after a repeated `finish` had found the difference. A repeated `finish` also missed a physical backup that preceded `start`.

**Cause.** The script had the result of the comparison in its text. Such a backup has no record, as the server has after `finish`, and its WAL passes the verified position.

**Fix.** The script reads a deadline from the old side's record. Each `finish` sets it to 5 minutes later, or clears it. A repeated `finish` compares again if PostgreSQL's start time has changed.

**What remains.** With and without a restore in those 5 minutes, the old side has the same bytes, so only a connection to the active side could tell.

| Option for that connection | Result, by reading |
|---|---|
| `\connect` or `\!` in the script | Rejected. The script would need a superuser's password, and would run only in `psql` |
| A probe by `CREATE SUBSCRIPTION`, with a role that `finish` leaves on the active side | Not built. A replication role would remain there until a further step |

Neither protects against a restore just after the deletion. Only a backup of the active side that follows `finish` does.
A group has no start time, so a repeated `finish` still relies on the log position for a copy of a group's files that precedes `start`.

**Cost.** An operator who takes longer repeats `finish`. After a restart of PostgreSQL and further writes, its script needs the confirmation.

**Test.** `migration/earlier_cleanup_script_ignores_later_finish` and `repeated_finish_misses_backup_before_start`. Open, and expected to fail: `migration/cleanup_misses_restore_within_deadline`.
