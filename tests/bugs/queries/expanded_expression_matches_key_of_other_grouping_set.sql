-- NULLIF, simple CASE and IS NOT NULL are expanded before analyzer/grouping.cc, ReplaceGroupKeys, so a part of the expansion matches a key.
CREATE TABLE payments (id int PRIMARY KEY, status text);
INSERT INTO payments VALUES (1, 'ok');
SELECT nullif(status, 'ok'), CASE status WHEN 'ok' THEN 1 ELSE 0 END FROM payments GROUP BY GROUPING SETS ((status = 'ok'), (status)) HAVING status IS NOT NULL;
-- expected: SELECT 1 [(None, '1')]
-- actual: SELECT 1 [('ok', '0')]
