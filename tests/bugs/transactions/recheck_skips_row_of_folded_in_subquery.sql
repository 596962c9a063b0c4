-- planner/query_planner.cc, CollectSources: `false OR ... IN` became a join, whose recheck tests only the row that had matched.
CREATE TABLE payouts (id int PRIMARY KEY, worker_id int);
CREATE TABLE workers (id int PRIMARY KEY);
INSERT INTO payouts VALUES (1, 7);
INSERT INTO workers VALUES (7), (8);
BEGIN;
UPDATE payouts SET worker_id = 8;
/* session 2 */ SELECT worker_id FROM payouts WHERE false OR worker_id IN (SELECT id FROM workers) FOR UPDATE;
-- expected: SELECT 1 [('8',)]
COMMIT;
