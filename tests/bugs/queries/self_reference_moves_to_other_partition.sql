CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE CASCADE) PARTITION BY RANGE (id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE high_accounts PARTITION OF accounts FOR VALUES FROM (10) TO (20);
INSERT INTO accounts VALUES (1, 1);
UPDATE accounts SET id = 11;
-- expected: ERROR 23503
