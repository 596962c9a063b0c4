# The owner of a schema redirects a query of `migrate`

- **Found by:** a limit of [an earlier fix](../decisions/migration-privileges.md); it was a known issue without a reproduction.
- **Symptom:** A superuser owns a migrated table of PostgreSQL, and an ordinary role with `CREATE` on the database owns its schema. During `migrate compare`, that role renames the schema,
  and gives its name to another one with a view. The view's function runs as a superuser.
- **Cause:** The command locks the table, compares its OID, and then queries it by name with the privileges of the table's owner. PostgreSQL renames a schema without a lock on its tables.
- **Fix:** None; the bug is open, for lack of time.
- **Test:** `migration/schema_exchange_runs_owner_code_as_superuser`, marked `open`. It pauses the command between the two statements with a lock on `pg_proc`; an ordinary role would have to win a race.
