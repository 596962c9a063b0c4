-- After any DDL during the statement, even a temporary table of another session, each action gets a ForeignKeyExecution with its own queue.
-- TriggerQueue::RunPendingEvents then runs those queues depth first, so the NO ACTION check precedes the cascade that deletes the posting.
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE wallets (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE);
CREATE TABLE accounts (id int PRIMARY KEY, wallet_id int REFERENCES wallets ON DELETE CASCADE);
CREATE TABLE entries (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE);
CREATE TABLE postings (entry_id int REFERENCES entries ON DELETE CASCADE, account_id int REFERENCES accounts);
INSERT INTO customers VALUES (1), (2); INSERT INTO wallets VALUES (1, 1), (2, 2); INSERT INTO accounts VALUES (1, 1), (2, 2); INSERT INTO entries VALUES (1, 1), (2, 2); INSERT INTO postings VALUES (1, 1), (2, 2);
DELETE FROM customers WHERE id = 1;
/* session 2 */ BEGIN; SELECT FROM customers FOR UPDATE; CREATE TEMP TABLE unrelated (id int);
DELETE FROM customers WHERE id = 2;
-- expected: DELETE 1
/* session 2 */ COMMIT;
