-- analyzer/grouping.cc ReplaceGroupKeys matches a key that reads no column inside another output. Release 0.2.0 passes.
CREATE TABLE payments AS SELECT 5 AS amount;
SELECT upper('usd') AS currency, 'total in ' || upper('usd'), sum(amount) FROM payments GROUP BY currency;
-- expected: SELECT 1 [('USD', 'total in USD', '5')]
SELECT upper('usd') AS currency, 'total in ' || upper('usd'), sum(amount) FROM payments GROUP BY ROLLUP (currency);
-- expected: SELECT 2 [('USD', 'total in USD', '5'), (None, 'total in USD', '5')]
-- actual: SELECT 2 [('USD', 'total in USD', '5'), (None, None, '5')]
