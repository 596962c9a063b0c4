# The cleanup of a migration deletes only verified rows

The script of `migrate finish` deletes the old side's rows. Two fixes in turn inferred from the servers' history that the active side has them, and testers broke both.

| Evidence | What it missed |
|---|---|
| The database id and the number of cutovers | A physical restore of PostgreSQL to after the last cutover |
| The slot and the applied position | A copy of the files |
| PostgreSQL's start time, and a comparison if it has changed | A subscription that [an operator](../bugs/migration-cleanup-trusts-missing-subscription.md) or [a cutover](../bugs/migration-cleanup-after-killed-cutover-deletes-rows.md) has dropped, and [a copy of a group's files](../bugs/migration-finish-misses-file-copy-of-group.md) |
| A trigger that refuses writes after a restore | [A write before it became effective](../bugs/migration-cleanup-trusts-restore-guard.md) |
| The rows | Chosen. It depends on no history |

`finish` always checks that the active side has exactly the rows to delete, by a 64-bit hash of their values. The record stores `are_rows_verified`, and without it the script fails until the operator removes a line.
So an omitted or failed check keeps the rows.

- The sides must be equal. Always accepting more rows on the active side [missed a lost deletion](../bugs/migration-finish-misses-lost-deletion.md).
  Accepting them if the old side was known to lag [missed two more](../bugs/migration-finish-misses-deletion-without-stream.md). So a migration that is abandoned during its copy needs a confirmation, unless it has copied no row.
- Both sides store the log position of the check, because [the old side's result outlasts a restore of the other](../bugs/migration-repeated-finish-trusts-verification.md).
- If the stream can continue, both snapshots are at one position, so concurrent updates are no difference. Otherwise they are the current ones, and a difference needs the confirmation.
  The slot and the applied position select only between these two.
- A timeout fails the command before it drops the subscription, because a repetition could not compare at one position afterwards.

## Cost

`finish` now costs what `compare` does. For 1,000,000 rows with PostgreSQL 15 as the follower, on a loaded machine, `compare` took 2.8 s, `finish --skip-comparison` 0.07 s, and a repeated `finish`
without the stream 1.0 s (one run each). With PostgreSQL as the follower, it blocks the writers for up to 2 s. With a group, it waits for the open transactions of the active side.

## What remains

The script runs on one server, so it [cannot notice a restore of the other one](../bugs/migration-cleanup-misses-later-restore.md) in the 5 minutes after `finish`.

**Test.** `migration/cleanup_needs_each_row_on_active_side`.
