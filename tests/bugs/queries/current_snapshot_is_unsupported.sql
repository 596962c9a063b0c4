-- flags: open
-- Debezium's read-only incremental snapshot calls this function. A snapshot is a log index, and has no list of transactions.
SELECT pg_current_snapshot() IS NOT NULL;
-- expected: SELECT 1 [('t',)]
-- actual: ERROR 0A000
