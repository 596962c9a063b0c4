-- The same cause, with the subquery as the inner side of a join.
CREATE TABLE accounts (id int PRIMARY KEY, is_active boolean);
CREATE TABLE payouts (id int PRIMARY KEY, account_id int, batch_id int, reference text, status text);
CREATE INDEX ON payouts (batch_id);
INSERT INTO accounts SELECT n, true FROM generate_series(1, 10) n;
INSERT INTO payouts SELECT n, n, 1, 'r' || n, 'pending' FROM generate_series(1, 10) n;
UPDATE payouts SET status = 'running' WHERE batch_id = 1 AND reference IN (SELECT reference FROM payouts p WHERE EXISTS (SELECT 1 FROM accounts a WHERE a.id = p.account_id AND a.is_active) ORDER BY id LIMIT 2 FOR UPDATE);
-- expected: UPDATE 2
-- actual: UPDATE 10
