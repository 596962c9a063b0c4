SELECT id FROM (VALUES (1)) a (id) FULL JOIN (VALUES (1)) b (id) USING (id) GROUP BY coalesce(a.id, b.id);
-- expected: SELECT 1 [('1',)]
