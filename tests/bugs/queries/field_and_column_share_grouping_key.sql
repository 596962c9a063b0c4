-- analyzer/grouping.cc FindSelectedColumn replaces the field of a row constructor with its column before equal keys are merged.
CREATE TABLE payments AS SELECT 1 AS id, 10 AS amount;
SELECT (ROW(amount, 1)).f1, amount FROM payments GROUP BY GROUPING SETS ((ROW(amount, 1)).f1, amount);
-- expected: SELECT 2 [('10', None), (None, '10')]
SELECT (ROW(amount, id)).f1, amount FROM payments GROUP BY GROUPING SETS ((ROW(amount, id)).f1, amount);
-- expected: SELECT 2 [('10', None), (None, '10')]
-- actual: SELECT 2 [('10', '10'), ('10', '10')]
