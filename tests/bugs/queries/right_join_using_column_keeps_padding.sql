-- analyzer/from_analyzer.cc MergeUsingColumns prefers the type of the right input of a RIGHT JOIN. PostgreSQL prefers the left.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds AS SELECT 'USD'::char(5) AS currency;
SELECT currency FROM payments RIGHT JOIN refunds USING (currency);
-- expected: SELECT 1 [('USD',)]
-- actual: SELECT 1 [('USD  ',)]
