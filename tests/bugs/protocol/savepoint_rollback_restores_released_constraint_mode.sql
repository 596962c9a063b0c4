-- In PostgreSQL only the innermost savepoint saves the modes, and its release discards them.
CREATE TABLE accounts (id int UNIQUE DEFERRABLE);
BEGIN; SAVEPOINT outer_savepoint; SAVEPOINT inner_savepoint; SET CONSTRAINTS ALL DEFERRED; ROLLBACK TO outer_savepoint;
INSERT INTO accounts VALUES (1), (1);
-- expected: ERROR 23505
ROLLBACK TO outer_savepoint;
SAVEPOINT inner_savepoint; SET CONSTRAINTS ALL DEFERRED; RELEASE inner_savepoint; ROLLBACK TO outer_savepoint;
INSERT INTO accounts VALUES (1), (1);
-- expected: INSERT 0 2
-- actual: ERROR 23505
COMMIT;
-- expected: ERROR 23505
