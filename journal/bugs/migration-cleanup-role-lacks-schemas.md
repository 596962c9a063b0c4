# The temporary role of the cleanup lacked the owners' schemas

**Found by** an independent model tester (roles).

**Symptom.** On PostgreSQL, the cleanup of two tables with different owners and a foreign key failed with "permission denied for schema".

**Cause.** The planner inlines an index function as the current role, and the temporary role could use only the schemas of the tables.

**Fix.** `GrantFunctionPrivileges` gives it `USAGE` on each schema that all owners can use, including the owners of partitions. The union of their schemas would let one owner's trigger use another's.
By reading, the same error remains possible in the command's own reads as a temporary role, and for a function whose `EXECUTE` is revoked from `PUBLIC`.

**Cost.** A `GRANT` and a `REVOKE` for each such schema.

**Test.** `tests/bugs/migration/cleanup_role_lacks_privileges_of_owners.py`.
