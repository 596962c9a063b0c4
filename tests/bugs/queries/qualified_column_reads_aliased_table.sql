-- analyzer/scope.cc keeps the schema of a table whose alias equals its name.
CREATE TABLE payments (id) AS VALUES (1), (2);
SELECT (SELECT public.payments.id FROM payments AS payments WHERE id = 1) FROM payments;
-- expected: SELECT 2 [('1',), ('2',)]
SELECT public.payments.id FROM payments AS payments;
-- expected: ERROR 42P01
SELECT (SELECT pg_catalog.pg_namespace.nspname FROM pg_namespace AS pg_namespace WHERE nspname = 'pg_catalog') FROM pg_namespace WHERE nspname = 'public';
-- expected: SELECT 1 [('public',)]
