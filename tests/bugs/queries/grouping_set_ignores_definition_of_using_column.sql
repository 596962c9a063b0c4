-- analyzer/grouping.cc compares the computed slot of a USING column with the keys, instead of its definition.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
CREATE TABLE refunds (id int PRIMARY KEY, amount bigint);
INSERT INTO payments VALUES (1, 10);
INSERT INTO refunds VALUES (2, 20);
SELECT amount FROM payments p LEFT JOIN refunds r USING (amount) GROUP BY GROUPING SETS ((p.id), (p.id, p.amount));
-- expected: SELECT 2 [('10',), (None,)]
SELECT amount FROM payments p FULL JOIN refunds r USING (amount) GROUP BY p.id, r.id, ROLLUP (p.amount);
-- expected: SELECT 4 [('10',), ('20',), ('20',), (None,)]
SELECT coalesce(p.amount, r.amount) FROM payments p FULL JOIN refunds r USING (amount) GROUP BY p.id, r.id, ROLLUP (amount);
-- expected: SELECT 4 [('10',), ('20',), (None,), (None,)]
SELECT amount, grouping(amount) FROM payments p FULL JOIN refunds r USING (amount) GROUP BY ROLLUP (coalesce(p.amount, r.amount));
-- expected: SELECT 3 [('10', '0'), ('20', '0'), (None, '1')]
