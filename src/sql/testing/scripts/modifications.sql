-- INSERT, UPDATE, DELETE, their constraints, and data-modifying WITH queries.
CREATE TABLE accounts (id int PRIMARY KEY, name varchar(5) NOT NULL DEFAULT 'none', balance numeric(6,2) DEFAULT 0 CHECK (balance >= 0), code text UNIQUE);
CREATE TABLE audit (id int, note text);
INSERT INTO accounts VALUES (1, 'ann', 10.005, 'a') RETURNING *;
> 1|ann|10.01|a
= INSERT 0 1
INSERT INTO accounts (code, id) VALUES ('b', 2), (NULL, 3), (DEFAULT, 4) RETURNING id, name, balance + 1;
> 2|none|1.00
> 3|none|1.00
> 4|none|1.00
= INSERT 0 3
INSERT INTO accounts VALUES (5);
= INSERT 0 1
INSERT INTO audit DEFAULT VALUES RETURNING *;
> NULL|NULL
= INSERT 0 1
INSERT INTO audit SELECT id, 'copy' FROM accounts WHERE id < 3;
= INSERT 0 2
INSERT INTO audit SELECT * FROM audit;
= INSERT 0 3
INSERT INTO audit SELECT '7', NULL;
= INSERT 0 1
SELECT * FROM audit ORDER BY id;
> 1|copy
> 1|copy
> 2|copy
> 2|copy
> 7|NULL
> NULL|NULL
> NULL|NULL
UPDATE audit SET note = 'changed' WHERE id = 1;
= UPDATE 2
DELETE FROM audit WHERE note IS DISTINCT FROM 'changed';
= DELETE 5
UPDATE accounts SET balance = balance + 1, name = DEFAULT WHERE id = 1 RETURNING *;
> 1|none|11.01|a
= UPDATE 1
UPDATE accounts SET balance = 1 WHERE id = 99;
= UPDATE 0
UPDATE accounts SET balance = 1 WHERE id = 1 AND balance > 100;
= UPDATE 0
UPDATE accounts SET (name, code) = (code, name) WHERE id = 2 RETURNING name, code;
> b|none
= UPDATE 1
UPDATE accounts SET balance = (SELECT max(balance) FROM accounts) + id WHERE id > 3;
= UPDATE 2
UPDATE accounts SET id = id + 10 WHERE id >= 4;
= UPDATE 2
UPDATE accounts a SET balance = a.balance + v.amount FROM (VALUES (2, 5), (3, 6), (77, 1)) v(id, amount) WHERE a.id = v.id;
= UPDATE 2
-- A row that joins several times is changed once.
UPDATE accounts SET balance = balance + 1 FROM audit WHERE audit.id = accounts.id RETURNING accounts.balance, audit.note;
> 12.01|changed
= UPDATE 1
DELETE FROM accounts USING audit WHERE accounts.id = audit.id + 14 RETURNING accounts.id;
> 15
= DELETE 1
UPDATE accounts SET name = 'top' WHERE id IN (SELECT id FROM accounts ORDER BY balance DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
> 14
= UPDATE 1
SELECT * FROM accounts ORDER BY id;
> 1|none|12.01|a
> 2|b|5.00|none
> 3|none|6.00|NULL
> 14|top|15.01|NULL
WITH debit AS (UPDATE accounts SET balance = balance - 2 WHERE id = 1 RETURNING id), credit AS (UPDATE accounts SET balance = balance + 2 WHERE id = 2) INSERT INTO audit SELECT id, 'transfer' FROM debit RETURNING *;
> 1|transfer
= INSERT 0 1
WITH removed AS (DELETE FROM audit WHERE note = 'changed' RETURNING id) SELECT (SELECT count(*) FROM removed), (SELECT count(*) FROM audit);
> 2|3
WITH changed AS (UPDATE accounts SET balance = balance + 1 RETURNING id) SELECT 1 FROM changed LIMIT 0;
= SELECT 0
SELECT id, balance FROM accounts ORDER BY id FOR UPDATE;
> 1|11.01
> 2|8.00
> 3|7.00
> 14|16.01
SELECT a.id FROM accounts a JOIN audit ON audit.id = a.id FOR SHARE OF a;
> 1
-- A failed statement changes nothing.
INSERT INTO accounts VALUES (20), (1);
> ERROR 23505
INSERT INTO accounts VALUES (20), (20);
> ERROR 23505
INSERT INTO accounts (id, code) VALUES (20, 'a');
> ERROR 23505
INSERT INTO accounts (id, name) VALUES (20, NULL);
> ERROR 23502
INSERT INTO accounts (name) VALUES ('x');
> ERROR 23502
INSERT INTO accounts (id, name) VALUES (20, 'too long');
> ERROR 22001
INSERT INTO accounts (id, balance) VALUES (20, -1);
> ERROR 23514
INSERT INTO accounts (id, balance) VALUES (20, 10000);
> ERROR 22003
UPDATE accounts SET balance = balance - 8;
> ERROR 23514
UPDATE accounts SET code = 'same';
> ERROR 23505
UPDATE accounts SET id = 2 WHERE id = 1;
> ERROR 23505
SELECT id, balance, code FROM accounts ORDER BY id;
> 1|11.01|a
> 2|8.00|none
> 3|7.00|NULL
> 14|16.01|NULL
-- Errors of analysis.
INSERT INTO accounts (id, id) VALUES (1, 2);
> ERROR 42701
INSERT INTO accounts (missing) VALUES (1);
> ERROR 42703
INSERT INTO accounts (id) VALUES (1, 2);
> ERROR 42601
INSERT INTO accounts (id, name) VALUES (1);
> ERROR 42601
INSERT INTO accounts (id) VALUES (true);
> ERROR 42804
INSERT INTO accounts (id) VALUES (id);
> ERROR 42703
UPDATE accounts SET name = 'a', name = 'b';
> ERROR 42601
UPDATE accounts SET balance = count(*);
> ERROR 42803
UPDATE accounts SET balance = 1 FROM accounts;
> ERROR 42712
DELETE FROM accounts RETURNING count(*);
> ERROR 42803
WITH t AS (DELETE FROM audit) SELECT * FROM t;
> ERROR 0A000
SELECT (WITH t AS (DELETE FROM audit RETURNING id) SELECT 1);
> ERROR 0A000
-- Identity columns.
CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, kind text);
INSERT INTO events (kind) VALUES ('a'), ('b') RETURNING id;
> 1
> 2
= INSERT 0 2
INSERT INTO events VALUES (10, 'c');
> ERROR 428C9
INSERT INTO events OVERRIDING SYSTEM VALUE VALUES (10, 'c') RETURNING id;
> 10
= INSERT 0 1
INSERT INTO events OVERRIDING USER VALUE VALUES (20, 'd') RETURNING id;
> 3
= INSERT 0 1
UPDATE events SET id = 5;
> ERROR 428C9
