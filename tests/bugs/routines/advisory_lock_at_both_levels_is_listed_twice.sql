SELECT pg_advisory_lock(1);
BEGIN;
SELECT pg_advisory_xact_lock(1);
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory';
-- expected: SELECT 1 [('1',)]
