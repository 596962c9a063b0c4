-- analyzer/from_analyzer.cc MergeUsingColumns does not distinguish a USING column from its input of a domain type.
CREATE DOMAIN currency_code AS text;
CREATE TABLE payments AS SELECT 'USD'::currency_code AS currency;
CREATE TABLE refunds AS SELECT 'USD'::text AS currency;
SELECT currency FROM payments p LEFT JOIN refunds USING (currency) GROUP BY ROLLUP (p.currency, currency);
-- expected: SELECT 3 [('USD',), (None,), (None,)]
-- actual: SELECT 3 [('USD',), ('USD',), (None,)]
