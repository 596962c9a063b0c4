-- A query of several statements is a transaction block, even for its first statement.
PREPARE TRANSACTION 'transfer'; SELECT 1;
-- expected: PREPARE TRANSACTION SELECT 1 [('1',)]
-- actual: ROLLBACK SELECT 1 [('1',)]
SELECT gid FROM pg_prepared_xacts;
-- expected: SELECT 1 [('transfer',)]
-- actual: SELECT 0
