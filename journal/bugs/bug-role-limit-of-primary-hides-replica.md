# A role's connection limit on the primary hides the replicas

- **Found by:** an independent model tester (SQL). Release 0.4.0 has the bug too.
- **Symptom:** While a role has reached its `CONNECTION LIMIT` on the primary, a connection with `target_session_attrs=standby` gets 53300 there, and libpq tries no later host.
- **Cause:** libpq tries its next host only after 57P03, and does not send `target_session_attrs`, so the primary cannot distinguish a reader from a writer.
- **Fix:** None was tried. 57P03, [as on a replica](bug-role-limit-of-replica-hides-primary.md), would tell the writers that there is no primary. PostgreSQL also answers 53300. Readers can use a role of their own.
- **Test:** `protocol/role_limit_of_primary_hides_replica` (open).
