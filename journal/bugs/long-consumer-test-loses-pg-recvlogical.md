# `pg_recvlogical` stopped in a long fault test

**Found by** `test_standard_consumers_end_with_equal_tables[20_mb]`. An independent model tester (publishing) found the cause.

**Symptom.** In 6 of 12 runs, the slot of `pg_recvlogical` stopped advancing. The other two consumers continued, and no data was lost.

**Cause.** Its retry reached an isolated primary, which accepted the login, withheld the reply to `set_config`, and stepped down. `pg_recvlogical` does not
retry that query, and exits with 1 (`could not clear search_path`). Each stalled run has that line, and no passing one. Started 0.1 s after an isolation,
it exited in 3 of 3 runs, also with release 0.4.0. A server cannot prevent this, because any node can fail between a login and a reply.

**Fix.** The test assumed a client that always reconnects. It now restarts `pg_recvlogical` after the exit status 1 with that message, and fails after any other exit.
Its faults, load, seed, timeouts and comparisons are unchanged. `test_pg_recvlogical_follows_failover` still has no supervisor.
