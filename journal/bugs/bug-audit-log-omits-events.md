# The audit log omits events

## Found by

An independent model tester (access).

## Symptom

A long comment hides a statement. A login without TLS, a change stream and a refused SQL function leave no record (`access/audit_log_omits_events`),
nor do a disconnect and a rollback to a savepoint (`access/audit_log_omits_rollbacks`).

## Cause

The text was truncated before its normalization, refusals returned before their record, and the other paths had none.

## Fix

Long DDL is compacted first, by the lexer that allocates nothing for each token. Each of the other events has a record.

A record of up to 4 KiB bypasses an empty queue if stderr accepts it under `RWF_NOWAIT`, as a pipe or socket with free space does. It then precedes the
reply, so a crash of the process cannot lose it. A blocking write to a regular file was rejected, because a stalled disk would delay statements.

A crash lost the queue (`access/crash_loses_queued_audit_records`), until it got [a copy on disk](../decisions/audit-spool.md).
While nothing reads stderr, records beyond 8 MB are still dropped and counted.

## Failed attempts

None.

## Cost

More records, and the new event `savepoint_rollback`. One system call for each record in the statement's thread. Speed was not measured.

## Tests

The three reproductions, and `audit_log_test.cc`.
