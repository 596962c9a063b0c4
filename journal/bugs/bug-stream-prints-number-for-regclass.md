# A stream printed a number for a new `regclass`

**Found by** an independent model tester (publisher).

**Symptom.** A subscriber stored another relation.

**Cause.** Values were formatted with the session's catalog of `START_REPLICATION`.

**Fix.** They use the catalog of the change, with the session's search path.

**Tests.** `publishing/stream_prints_numbers_for_new_regclass`.
