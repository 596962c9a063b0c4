-- An array value had no lower bound, and a refusal would break the query with which pgcli lists functions.
SELECT coalesce(NULL, '23 25'::oidvector::regtype[]);
-- expected: SELECT 1 [('[0:1]={integer,text}',)]
SELECT n, coalesce(a::regtype[], v::regtype[])::text[] FROM (VALUES (4, NULL, '23'::oidvector), (3, '{25}'::oid[], '23'), (2, NULL, ''), (1, NULL, NULL)) t (n, a, v) ORDER BY 1;
-- expected: SELECT 4 [('1', None), ('2', '{}'), ('3', '{text}'), ('4', '[0:0]={integer}')]
SELECT DISTINCT coalesce(NULL, '23'::oidvector::regtype[])::text[];
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('[0:0]={integer}',)]
SELECT coalesce(NULL, '23'::oidvector::regtype[]) ORDER BY 1;
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('[0:0]={integer}',)]
SELECT coalesce(NULL, '23'::oidvector::regtype[]) GROUP BY 1;
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('[0:0]={integer}',)]
