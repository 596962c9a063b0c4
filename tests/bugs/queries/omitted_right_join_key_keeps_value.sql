-- analyzer/from_analyzer.cc MergeUsingColumns records the type of the right input, so MatchSetKey reads the input through the grouped primary key.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds (id int PRIMARY KEY, currency varchar(3));
INSERT INTO refunds VALUES (1, 'USD');
SELECT id FROM payments RIGHT JOIN refunds r USING (currency) GROUP BY id, ROLLUP (r.currency) HAVING r.currency = 'USD';
-- expected: SELECT 1 [('1',)]
SELECT id FROM payments RIGHT JOIN refunds USING (currency) GROUP BY id, ROLLUP (currency) HAVING currency = 'USD';
-- expected: SELECT 1 [('1',)]
-- actual: SELECT 2 [('1',), ('1',)]
