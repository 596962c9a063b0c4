-- session/template_check.cc CompareKey sees no constant in a key that is an alias or a column number. The two 'month' literals
-- become two parameters, so analyzer/grouping.cc ReplaceGroupKeys computes the label from the NULL of paid_at. The same text
-- in a Parse message is right.
CREATE TABLE payments (paid_at timestamp, amount int);
INSERT INTO payments VALUES ('2024-01-05', 10), ('2024-02-06', 20);
SELECT coalesce(to_char(date_trunc('month', paid_at), 'YYYY-MM'), 'total') AS label, sum(amount), date_trunc('month', paid_at) AS period FROM payments GROUP BY ROLLUP (period, paid_at) HAVING paid_at IS NULL;
-- expected: SELECT 3 [('2024-01', '10', '2024-01-01 00:00:00'), ('2024-02', '20', '2024-02-01 00:00:00'), ('total', '30', None)]
-- actual: SELECT 3 [('total', '10', '2024-01-01 00:00:00'), ('total', '20', '2024-02-01 00:00:00'), ('total', '30', None)]
