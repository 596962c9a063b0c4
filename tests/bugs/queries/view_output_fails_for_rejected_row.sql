-- flags: open
-- planner/source_planner.cc, PlanSubqueries, computes every read output of a view before the conditions that it cannot push.
-- PostgreSQL merges the view. plans.md allows such errors between plans, but postgresql-differences.md lists only the opposite case.
CREATE TABLE sales (id int PRIMARY KEY, amount int, quantity int);
CREATE VIEW prices AS SELECT id, quantity, amount / quantity AS price FROM sales;
INSERT INTO sales VALUES (1, 10, 2), (2, 5, 0);
SELECT price FROM prices WHERE id = (SELECT min(id) FROM sales);
-- expected: SELECT 1 [('5',)]
SELECT sum(CASE WHEN quantity <> 0 THEN price END) FROM prices;
-- expected: SELECT 1 [('5',)]
-- actual: ERROR 22012
