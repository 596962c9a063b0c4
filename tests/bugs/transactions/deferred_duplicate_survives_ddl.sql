CREATE TABLE fees (id int, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE notes (id int);
BEGIN;
INSERT INTO fees VALUES (1, 1), (2, 2), (3, 2);
ALTER TABLE notes ADD body text;
SAVEPOINT before_ddl;
ALTER TABLE fees ADD note text;
-- expected: ERROR 55006
ROLLBACK TO before_ddl;
COMMIT;
-- expected: ERROR 23505
BEGIN;
INSERT INTO fees VALUES (1, 1);
ALTER TABLE fees ALTER rank TYPE numeric;
INSERT INTO fees VALUES (2, 1);
COMMIT;
-- expected: ERROR 23505
BEGIN;
INSERT INTO fees VALUES (1, 1);
ALTER TABLE notes ADD body text;
/* session 2 */ INSERT INTO fees VALUES (2, 1);
-- expected: ERROR 23505
COMMIT;
BEGIN;
INSERT INTO fees VALUES (3, 3);
SAVEPOINT before_ddl;
TRUNCATE fees;
ROLLBACK TO before_ddl;
/* session 2 */ INSERT INTO fees VALUES (4, 3);
-- expected: ERROR 23505
COMMIT;
