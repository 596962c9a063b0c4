-- flags: open
CREATE TABLE accounts (id int);
CREATE FUNCTION get_number(account accounts) RETURNS int LANGUAGE sql AS 'SELECT account.id';
SELECT account.get_number FROM accounts account;
