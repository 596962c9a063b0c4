-- As with exclusive locking, the second update of a row checks its foreign keys and locks their parents.
CREATE TABLE owners (id int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, owner_id int, balance int) WITH (row_locking = 'escrow');
INSERT INTO owners VALUES (1);
INSERT INTO accounts VALUES (1, 1, 0), (2, 2, 0);
ALTER TABLE accounts ADD FOREIGN KEY (owner_id) REFERENCES owners NOT VALID;
@writer
BEGIN;
UPDATE accounts SET balance = balance + 1;
@other
SELECT id FROM owners FOR UPDATE NOWAIT;
> 1
@writer
UPDATE accounts SET balance = balance + 1 WHERE id = 1;
@other
SELECT id FROM owners FOR UPDATE NOWAIT;
> ERROR 55P03
UPDATE accounts SET balance = balance + 1 WHERE id = 1;
= UPDATE 1
@writer
UPDATE accounts SET balance = balance + 1 WHERE id = 2;
> ERROR 23503
ROLLBACK;
