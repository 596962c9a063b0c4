-- analyzer/grouping.cc ReplaceGroupKeys replaces each equal subquery. PostgreSQL evaluates a repetition separately.
SELECT (SELECT 1) + 1 GROUP BY ROLLUP ((SELECT 1));
-- expected: SELECT 2 [('2',), ('2',)]
-- actual: SELECT 2 [('2',), (None,)]
