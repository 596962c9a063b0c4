# A repeated `finish` revokes the script of a migration of 0.4.0

**Found by** an independent model tester (migration).

**Symptom.** After a write on the active PostgreSQL, it warned of newer rows, and the script needed the confirmation.

**Cause.** It recognizes a restore by the age of the `pg_database` row, and relied on the removal of the migration's role to rewrite that. Release 0.4.0 has created no such role.

**Fix.** A successful comparison rewrites the row itself, by setting the connection limit to its current value.

**Cost.** Two round trips.

**Test.** `migration/repeated_finish_revokes_script_of_release_0_4_0`.
