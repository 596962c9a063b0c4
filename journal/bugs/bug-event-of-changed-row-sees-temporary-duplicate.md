# The deferred key event of a changed row sees a temporary duplicate

- **Found by:** an independent model tester (SQL), in 2 of 1,500 random transactions. A model derived the reproduction from the code. Release 0.4.0 fails it too.
- **Symptom:** `COMMIT` fails with 23505 where PostgreSQL commits. No duplicate is stored.
- **Cause:** An event has a key and no row. So it runs although its row has another key by then, and sees the duplicate that one deferred trigger has added and a later one removes. PostgreSQL skips the event of a replaced row version.
  [The passed keys](bug-deferred-duplicates-take-quadratic-time.md) only omit checks, so they cannot cause the error.
- **Fix:** None. Each event would have to identify its row version, and there was no time for that.
- **Test:** `writes/event_of_changed_row_sees_temporary_duplicate` (open).
