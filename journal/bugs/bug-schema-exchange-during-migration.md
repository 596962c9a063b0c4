# The owner of a schema redirects a query of `migrate`

- **Found by:** a limit of [an earlier fix](../decisions/migration-privileges.md); it was a known issue without a reproduction.
- **Symptom:** A superuser owns a migrated table of PostgreSQL, and an ordinary role with `CREATE` on the database owns its schema. During `migrate compare`, that role renames the schema,
  and gives its name to another one with a view. The view's function runs as a superuser.
- **Cause:** The command locks the table, compares its OID, and then queries it by name with the privileges of the table's owner. PostgreSQL renames a schema without a lock on its tables.
- **Fix:** None; the bug is open.
- **Attempt:** A trial in SQL on PostgreSQL 15 held each of these locks in one session, and ran DDL in another. The comparison's workers grant `USAGE` on the schema to their temporary roles.

  | Lock | `ALTER SCHEMA ... RENAME` | `GRANT ... ON SCHEMA` |
  |---|---|---|
  | `LOCK TABLE` | Runs | Runs |
  | The schema's row of `pg_namespace`, `FOR SHARE` | Waits | Waits |
  | That row, `FOR KEY SHARE` | Waits | Runs |

  So the last lock can pin the name, if it precedes the check of the OID and the step fails when no row has that name. It was not built into the command, for lack of time to test it.
  `LockComparedTable` and `QueryUserTables` would close only the reproduced form: by reading, the DDL of the other steps and the cleanup script also name their tables.
  The reproduction would need a replacement too, because its exchange would wait for the paused command.
- **Test:** `migration/schema_exchange_runs_owner_code_as_superuser`, marked `open`. It pauses the command between the two statements with a lock on `pg_proc`; an ordinary role would have to win a race.
