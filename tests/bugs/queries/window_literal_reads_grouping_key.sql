-- analyzer/grouping.cc ShareKeysWithOrderings matches a literal without a type with a group key.
SELECT count(*) OVER (PARTITION BY 'a' COLLATE "C") GROUP BY ROLLUP ('a' COLLATE "C");
-- expected: SELECT 2 [('2',), ('2',)]
-- actual: SELECT 2 [('1',), ('1',)]
SELECT 'total', count(*) OVER (ORDER BY 'total') GROUP BY ROLLUP (1);
-- expected: SELECT 2 [('total', '2'), (None, '2')]
