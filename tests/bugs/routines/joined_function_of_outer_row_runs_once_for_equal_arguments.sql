-- planner/slot_liveness.cc, ListLookupOuterSlots: the hash lookup above a volatile function in FROM is built again only if the values of
-- its arguments change. StatementBuilder::EndQuery adds the invocation slot only to subqueries, so equal consecutive arguments share one call.
CREATE TABLE merchants (id int PRIMARY KEY);
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int, fee_id int);
CREATE TABLE fees (id serial PRIMARY KEY, merchant_id int);
INSERT INTO merchants VALUES (1);
INSERT INTO payments SELECT n, 1 FROM generate_series(1, 4) n;
CREATE FUNCTION charge_fee(int) RETURNS int LANGUAGE sql AS 'INSERT INTO fees (merchant_id) VALUES ($1) RETURNING id';
UPDATE payments p SET fee_id = (SELECT f FROM merchants m LEFT JOIN charge_fee(p.merchant_id) f ON true WHERE m.id = p.merchant_id);
SELECT count(DISTINCT fee_id), (SELECT count(*) FROM fees) FROM payments;
-- expected: SELECT 1 [('4', '4')]
