CREATE TABLE accounts (id int PRIMARY KEY, is_active boolean);
CREATE TABLE payouts (id int PRIMARY KEY, account_id int, is_urgent boolean);
INSERT INTO accounts SELECT n, true FROM generate_series(1, 10) n;
INSERT INTO payouts SELECT n, n, false FROM generate_series(1, 10) n;
DELETE FROM payouts WHERE is_urgent OR id IN (SELECT p.id FROM payouts p JOIN accounts a ON a.id = p.account_id AND a.is_active ORDER BY p.id LIMIT 2 FOR UPDATE OF p SKIP LOCKED);
-- expected: DELETE 2
