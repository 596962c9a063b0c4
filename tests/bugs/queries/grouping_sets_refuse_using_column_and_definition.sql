-- analyzer/grouping.cc ExpandMergedColumnsOfGrouping refuses an expansion that makes two keys equal.
CREATE TABLE payments AS SELECT 10 AS amount;
CREATE TABLE refunds AS SELECT 10 AS amount;
SELECT count(*) FROM payments p FULL JOIN refunds r USING (amount) GROUP BY GROUPING SETS (amount, coalesce(p.amount, r.amount));
-- expected: SELECT 2 [('1',), ('1',)]
-- actual: ERROR 0A000
