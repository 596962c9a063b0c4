-- A USING column that differs from its input only in the type modifier is the same grouping key as that input.
CREATE TABLE payments AS SELECT 'USD'::varchar(3) AS currency;
CREATE TABLE refunds AS SELECT 'USD'::varchar(5) AS currency;
SELECT currency FROM payments p LEFT JOIN refunds USING (currency) GROUP BY ROLLUP (p.currency, currency);
-- expected: SELECT 3 [('USD',), (None,), (None,)]
-- actual: SELECT 3 [('USD',), ('USD',), (None,)]
