# The deferred key event of a changed row sees a temporary duplicate

- **Found by:** an independent model tester (SQL), in 2 of 1,500 random transactions. A model derived the reproduction from the code. Release 0.4.0 fails it too.
- **Symptom:** `COMMIT` fails with 23505 where PostgreSQL commits. No duplicate is stored.
- **Cause:** An event has a key and no row. So it runs although its row has another key by then, and sees the duplicate that one deferred trigger has added and a later one removes. PostgreSQL skips the event of a replaced row version.
  [The passed keys](bug-deferred-duplicates-take-quadratic-time.md) only omit checks, so they cannot cause the error.
- **Fix:** An event has the key of its index entry and the write count before it, and is skipped if the transaction has deleted that entry since. No duplicate can pass: every write of an entry has its own check, and a savepoint rollback that restores the entry also restores its event.
- **Cost:** The entry's key in each event, and up to two lookups in the write set for each deferred one.
- **Test:** `writes/event_of_changed_row_sees_temporary_duplicate`.
