-- flags: open
-- PostgreSQL resets the access mode at the error, before ROLLBACK AND CHAIN copies it.
BEGIN READ ONLY;
SELECT 1 / 0;
-- expected: ERROR 22012
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
-- expected: SHOW [('off',)]
-- actual: SHOW [('on',)]
