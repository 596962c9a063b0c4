-- min or max of a view's column evaluates it for rows that the view's own join, EXISTS or HAVING excludes, and fails.
-- The query has no condition, and reading the whole view succeeds. Release 0.3.0 returned the result. Promises: S1, S4.
-- Cause: planner/query_planner.cc, ListExtremumConditions adds "column IS NOT NULL" for every subquery source. PushCondition
-- replaces the column by its expression, and moves the test to the scan, although CanFailForSomeRow is true for it.
CREATE TABLE methods (id int PRIMARY KEY, kind text);
INSERT INTO methods VALUES (1, 'cheque'), (2, 'card');
CREATE TABLE payments (id int PRIMARY KEY, method int, reference text, amount int, fee int);
INSERT INTO payments VALUES (1, 1, '1007', 200, 4), (2, 2, 'ch_x1', 0, 1), (3, 1, '1009', 100, 3);
CREATE VIEW cheques AS SELECT p.id, reference::bigint AS number FROM payments p WHERE method IN (SELECT id FROM methods WHERE kind = 'cheque');
SELECT sum(number) FROM cheques;
-- expected: SELECT 1 [('2016',)]
SELECT max(number) FROM cheques;
-- expected: SELECT 1 [('1009',)]
SELECT max(value) FROM (SELECT number AS value FROM cheques UNION ALL SELECT 1) numbers;
-- expected: SELECT 1 [('1009',)]
SELECT min(rate) FROM (SELECT 100 * fee / amount AS rate FROM payments GROUP BY fee, amount HAVING sum(amount) > 0) rates;
-- expected: SELECT 1 [('2',)]
