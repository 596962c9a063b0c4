# A later domain constraint rejects the rows of a query

- **Found by:** an independent model tester (SQL). Release 0.4.0 has it too.
- **Symptom:** After `ALTER DOMAIN ... NOT VALID`, `REFRESH MATERIALIZED VIEW` and `CREATE TABLE AS` fail with 23514 for a stored value. PostgreSQL and `INSERT ... SELECT` accept it.
- **Cause (by reading):** They store rows with the plan for single rows, which always checks domains, because `COPY` and subscriptions need that.
- **Fix:** None, for lack of time.
- **Tests:** `types/later_domain_constraint_rejects_refresh` (open).
