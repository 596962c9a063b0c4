-- planner/row_lock_planner.cc, ExtractSemiJoins: runs after FoldQueryConstants, so `false OR NOT EXISTS` becomes an anti-join, which is not
-- repeated. PostgreSQL converts subqueries before it folds constants, and tests this condition again.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE reserves (account_id int, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO reserves VALUES (1, 30);
BEGIN;
UPDATE accounts SET balance = balance - 60 WHERE id = 1;
/* session 2 */ UPDATE accounts a SET balance = balance - 60 WHERE id = 1 AND (false OR NOT EXISTS (SELECT FROM reserves r WHERE r.account_id = a.id AND r.amount > a.balance - 60));
-- expected: UPDATE 0
COMMIT;
SELECT balance FROM accounts;
-- expected: SELECT 1 [('40',)]
