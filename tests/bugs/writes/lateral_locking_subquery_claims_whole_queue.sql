-- The same cause: the order is merchants, payouts, subquery. It runs for each payout, and skips the rows already updated.
CREATE TABLE merchants (id int PRIMARY KEY);
CREATE TABLE payouts (merchant_id int, id int, status text, PRIMARY KEY (merchant_id, id));
INSERT INTO merchants SELECT generate_series(1, 5);
INSERT INTO payouts SELECT 1 + n % 5, n, 'pending' FROM generate_series(1, 50) n;
UPDATE payouts SET status = 'running' FROM merchants m, LATERAL (SELECT id FROM payouts WHERE merchant_id = m.id AND status = 'pending' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest WHERE payouts.merchant_id = m.id AND payouts.id = oldest.id;
-- expected: UPDATE 5
-- actual: UPDATE 50
