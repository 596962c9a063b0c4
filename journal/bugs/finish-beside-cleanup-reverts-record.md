# `migrate finish` beside the cleanup script lets a second script delete new rows

**Found by** an independent model tester (migration).

**Symptom.** `finish` was repeated just before the script committed. The new script deleted rows that the old side had confirmed after the first one had lifted the fence.

**Cause.** The script changed the record without the migration's advisory lock, so `finish` overwrote `are_rows_deleted` with its earlier copy.

**Fix.** The script's transaction takes that lock before it reads the record. `finish` releases the lock before it prints, because `finish | psql` would otherwise deadlock on a script that exceeds the pipe's buffer.

**Cost.** The script waits for a running command, and a command fails after waiting 5 s for the script.

**Test.** `migration/finish_beside_cleanup_reverts_record`.
