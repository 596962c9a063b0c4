-- analyzer/grouping.cc CheckNodeIsGrouped rejects the row although the selected field is a key of every set.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
INSERT INTO payments VALUES (1, 10);
SELECT p.id, amount FROM payments p GROUP BY id, ROLLUP (amount);
-- expected: SELECT 2 [('1', '10'), ('1', None)]
SELECT (p).id, amount FROM payments p GROUP BY id, ROLLUP (amount);
-- expected: SELECT 2 [('1', '10'), ('1', None)]
-- actual: ERROR 0A000
