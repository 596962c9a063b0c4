-- PostgreSQL's check uses FOR KEY SHARE, which a read-only transaction rejects.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (account_id int REFERENCES accounts INITIALLY DEFERRED);
INSERT INTO accounts VALUES (1);
BEGIN; DELETE FROM accounts; SET TRANSACTION READ ONLY;
COMMIT;
-- expected: ERROR 25006
