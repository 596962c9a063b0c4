-- planner/slot_liveness.cc, ListLookupOuterSlots: LockRowsPlan::semi_joins->conditions read the inner columns of the EXISTS,
-- which no node of the subtree writes, so they become outer_slots of the hash lookup. Its own build changes them.
-- HashLookup::Open therefore runs the subquery again for the next row, and that run skips the rows already written.
CREATE TABLE accounts (id int PRIMARY KEY, is_active boolean);
CREATE TABLE payouts (id int PRIMARY KEY, account_id int, is_urgent boolean);
INSERT INTO accounts SELECT n, true FROM generate_series(1, 10) n;
INSERT INTO payouts SELECT n, n, false FROM generate_series(1, 10) n;
DELETE FROM payouts WHERE is_urgent OR id IN (SELECT id FROM payouts p WHERE EXISTS (SELECT 1 FROM accounts a WHERE a.id = p.account_id AND a.is_active) ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED);
-- expected: DELETE 2
-- actual: DELETE 10
SELECT count(*) FROM payouts;
-- expected: SELECT 1 [('8',)]
-- actual: SELECT 1 [('0',)]
