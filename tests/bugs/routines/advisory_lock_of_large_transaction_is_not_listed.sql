-- RowTable::CompactLocks (../transaction/locks/row_table_compact.cc) also replaces advisory locks by hashes, and ListPrimaryLocks omits those.
CREATE TABLE postings (id int PRIMARY KEY);
BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO postings SELECT generate_series(1, 20000);
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory';
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 1 [('0',)]
ROLLBACK;
