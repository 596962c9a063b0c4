-- flags: open
-- A cast of a USING column to the type of its input has no node, so it reads the key of the USING column.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds AS SELECT 'USD'::varchar(3) AS currency;
SELECT currency::varchar(3) FROM payments RIGHT JOIN refunds r USING (currency) GROUP BY ROLLUP (r.currency, currency);
-- expected: SELECT 3 [('USD',), ('USD',), (None,)]
-- actual: SELECT 3 [('USD',), (None,), (None,)]
