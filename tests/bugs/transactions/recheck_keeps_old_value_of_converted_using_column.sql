-- planner/row_lock_planner.cc, MakeSourceRecheck: omits the source that converts a USING column (analyzer/from_analyzer.cc, AddComputedColumn).
-- The second worker waits, and then claims the payout that the first one has claimed.
CREATE TABLE workers (worker_id bigint PRIMARY KEY);
CREATE TABLE payouts (id int PRIMARY KEY, worker_id int);
INSERT INTO workers VALUES (7);
INSERT INTO payouts VALUES (1, NULL);
BEGIN;
UPDATE payouts SET worker_id = 7 WHERE id = 1;
/* session 2 */ SELECT id, worker_id FROM payouts LEFT JOIN workers USING (worker_id) WHERE worker_id IS NULL FOR UPDATE OF payouts;
-- expected: SELECT 0
COMMIT;
