-- analyzer/grouping.cc MergeRepeatedKeys merges two outputs that GROUP BY selects by position.
CREATE TABLE payments AS SELECT 10 AS amount;
SELECT (p).amount, amount FROM payments p GROUP BY GROUPING SETS (1, 2);
-- expected: SELECT 2 [('10', None), (None, '10')]
-- actual: SELECT 2 [('10', '10'), ('10', '10')]
