# Documented limits of access control

A model read the manual and the history for failures that had become documented limits. These stay.

| Limit | Verdict |
|---|---|
| A session keeps its role, also its default one, after that membership is revoked | PostgreSQL 15 does the same; both were run |
| A misspelled `audit_role` audits no table | The role is replicated and the setting is not, so a node can start before the role exists. Refusing that start would cause an outage, and auditing every table would flood the log. Each `DROP ROLE` and rename has a record |
| Backups and streams read audited tables without a record for each table | They read every table, and have `administration` records. Records for each table would be a new feature |
| Every role sees the members' addresses and log positions | `tallydb_replication` is documented for all roles, and clients already have those addresses. Hiding them would break programs |
