-- PostgreSQL resets the access mode at the error, before ROLLBACK AND CHAIN copies it.
BEGIN READ ONLY;
SELECT 1 / 0;
-- expected: ERROR 22012
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
-- expected: SHOW [('off',)]
-- actual: SHOW [('on',)]
-- A mode that comes from a chain remains after an error, and so does any mode after an error in a savepoint.
SET TRANSACTION READ ONLY;
COMMIT AND CHAIN;
SELECT 1 / 0;
-- expected: ERROR 22012
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
-- expected: SHOW [('on',)]
ROLLBACK;
BEGIN READ ONLY;
SAVEPOINT attempt;
SELECT 1 / 0;
-- expected: ERROR 22012
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
-- expected: SHOW [('on',)]
ROLLBACK;
SET default_transaction_read_only = on;
SET default_transaction_isolation = serializable;
BEGIN READ WRITE, ISOLATION LEVEL READ COMMITTED;
SELECT 1 / 0;
-- expected: ERROR 22012
COMMIT AND CHAIN;
SELECT current_setting('transaction_read_only'), current_setting('transaction_isolation');
-- expected: SELECT 1 [('on', 'serializable')]
