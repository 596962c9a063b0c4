-- planner/row_lock_planner.cc, IsJoinedExistenceTest: PostgreSQL never converts an EXISTS that has its own WITH clause, and so tests it again.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE holds (account_id int, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO holds VALUES (1, 30);
BEGIN;
UPDATE accounts SET balance = balance - 60 WHERE id = 1;
/* session 2 */ UPDATE accounts a SET balance = balance - 60 WHERE id = 1 AND NOT EXISTS (WITH totals AS (SELECT account_id, sum(amount) AS amount FROM holds GROUP BY 1) SELECT FROM totals t WHERE t.account_id = a.id AND t.amount > a.balance - 60);
-- expected: UPDATE 0
COMMIT;
