-- TriggerQueue::RunAction (executor/writes/trigger_queue.cc) runs a referential action in the StatementScope of the outer statement, so a STABLE function
-- in the child's CHECK, default or trigger copies that statement's visible_write_count and misses the change of the parent.
CREATE TABLE accounts (id int PRIMARY KEY, currency text);
INSERT INTO accounts VALUES (1, 'EUR');
CREATE FUNCTION get_currency(account_id int) RETURNS text STABLE LANGUAGE sql AS 'SELECT currency FROM accounts WHERE id = account_id';
CREATE TABLE postings (account_id int REFERENCES accounts ON UPDATE CASCADE, currency text, CHECK (currency = get_currency(account_id)));
INSERT INTO postings VALUES (1, 'EUR');
UPDATE accounts SET id = 2, currency = 'USD';
-- expected: ERROR 23514
-- actual: UPDATE 1
