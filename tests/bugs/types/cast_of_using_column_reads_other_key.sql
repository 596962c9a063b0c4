-- A cast of a USING column to the type of its input reads the key of the USING column, as in PostgreSQL 18. Version 15 reads that of the input.
CREATE TABLE payments AS SELECT 'USD'::text AS currency;
CREATE TABLE refunds AS SELECT 'USD'::varchar(3) AS currency;
SELECT currency::varchar(3) FROM payments RIGHT JOIN refunds r USING (currency) GROUP BY ROLLUP (r.currency, currency);
-- expected: SELECT 3 [('USD',), (None,), (None,)]
-- in PostgreSQL 15: SELECT 3 [('USD',), ('USD',), (None,)]
-- So does an implicit cast.
CREATE TABLE fees AS SELECT 'USD'::varchar(5) AS currency;
SELECT lower(currency), grouping(currency) FROM refunds r JOIN fees USING (currency) GROUP BY GROUPING SETS (currency, r.currency);
-- expected: SELECT 2 [('usd', '0'), (None, '1')]
-- in PostgreSQL 15: SELECT 2 [('usd', '1'), (None, '0')]
