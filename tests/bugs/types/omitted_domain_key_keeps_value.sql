-- analyzer/grouping.cc MergeRelabelings finds no cast from a domain to its base type.
CREATE DOMAIN currency_code AS text;
CREATE TABLE payments (id int PRIMARY KEY, currency currency_code);
INSERT INTO payments VALUES (1, 'USD');
CREATE TABLE refunds AS SELECT 'USD'::text AS currency;
SELECT p.currency BETWEEN 'A' AND 'Z' FROM payments p LEFT JOIN refunds USING (currency) GROUP BY id, ROLLUP (currency);
-- expected: SELECT 2 [('t',), (None,)]
-- actual: SELECT 2 [('t',), ('t',)]
