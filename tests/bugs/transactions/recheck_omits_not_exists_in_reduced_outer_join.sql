-- planner/row_lock_planner.cc, ExtractSemiJoins: runs after ReduceOuterJoins. PostgreSQL converts subqueries before that, and cannot convert this one.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE payouts (account_id int, amount int);
CREATE TABLE holds (account_id int, amount int);
INSERT INTO accounts VALUES (1, 100);
INSERT INTO payouts VALUES (1, 60);
INSERT INTO holds VALUES (1, 50);
BEGIN;
UPDATE accounts SET balance = 40 WHERE id = 1;
/* session 2 */ SELECT a.id FROM accounts a LEFT JOIN payouts p ON p.account_id = a.id AND NOT EXISTS (SELECT FROM holds h WHERE h.amount > a.balance) WHERE p.amount > 0 FOR UPDATE OF a;
-- expected: SELECT 0
COMMIT;
