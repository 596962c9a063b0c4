# The system views misreported a sender

**Found by** an independent model tester (publisher).

**Symptom.** `pg_terminate_backend(active_pid)` on the primary ended an unrelated session. `pg_stat_activity` listed a sender as an idle client.

**Cause.** Each node numbers its own sessions, and a replication command reported no activity.

**Fix.** `active_pid` is printed only by the node that has the sender. The session is an active `walsender` with its command.

**Tests.** `publishing/active_pid_names_unrelated_session`, `publishing/streaming_sender_is_listed_as_idle`.
