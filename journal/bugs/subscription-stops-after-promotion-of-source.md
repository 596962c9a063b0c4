# A subscription stops after the promotion of its source

**Found by** an independent model tester (clients).

**Symptom.** The source was a PostgreSQL standby. Its stream continued after a promotion, and the next connection failed with "timeline 2 of the source lacks position".

**Cause.** The timeline was read only at a connection, so the stored position passed the end of the stored timeline.

**Fix.** If the source is a standby, the control connection is a replication connection, and each batch stores the current timeline with its position.

**Rejected.** Relying on the last applied commit alone. A slot that an operator has created again on a diverged timeline need not repeat that commit.

**Cost.** For a standby only, one more WAL sender and one round trip for each batch.

**Test.** `subscriptions/promoted_standby_source_stops_subscription`.
