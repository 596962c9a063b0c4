-- The foreign key checks of a row that moves to another partition.
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE CASCADE DEFERRABLE) PARTITION BY RANGE (id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE high_accounts PARTITION OF accounts FOR VALUES FROM (10) TO (20);
INSERT INTO accounts VALUES (1, 1), (2, NULL), (3, 2);
UPDATE accounts SET id = 11 WHERE id = 1;
> ERROR 23503
UPDATE accounts SET id = 12 WHERE id = 2;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
UPDATE accounts SET id = 11 WHERE id = 1;
COMMIT;
SELECT * FROM accounts ORDER BY id;
> 3|12
> 11|11
> 12|NULL
