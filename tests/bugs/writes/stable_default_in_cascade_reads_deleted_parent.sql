-- Same cause.
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (1), (2);
CREATE FUNCTION get_first_account() RETURNS int STABLE LANGUAGE sql AS 'SELECT min(id) FROM accounts';
CREATE TABLE cards (account_id int DEFAULT get_first_account() REFERENCES accounts ON DELETE SET DEFAULT);
INSERT INTO cards VALUES (1);
DELETE FROM accounts WHERE id = 1;
-- expected: DELETE 1
-- actual: ERROR 23503
