-- flags: open
CREATE TABLE accounts (id int PRIMARY KEY, number int, balance int);
INSERT INTO accounts SELECT i, i, 0 FROM generate_series(1, 15000) i;
BEGIN;
UPDATE accounts SET id = -id;
/* session 2 */ UPDATE accounts SET balance = 1 WHERE number = 15000;
-- expected: UPDATE 1
COMMIT;
