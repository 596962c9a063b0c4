# The audit log loses records after a power loss, or beyond its queue

- **Found by:** the design of [the audit spool](../decisions/audit-spool.md).
- **Symptom:** While nothing reads stderr, a committed `CREATE ROLE` has no record after a power loss, and 3,292 of 36,000 records of 16 KB are dropped.
- **Cause:** The spool is not synced, and no statement waits for the reader of stderr.
- **Not fixed:** The records that stderr has accepted are not synced either, and a finite queue must drop a record or stop its statement. Each drop is counted.
- **Tests:** Open, and expected to fail: `access/power_loss_loses_queued_audit_records` and `access/audit_log_drops_records_beyond_overflow_limit`.
