SELECT jsonb_typeof('1e400');
-- expected: SELECT 1 [('number',)]
SELECT length('[-1e400]'::jsonb::text), '{"1234": 1e400, "\u0041": 10000}'::json ->> '1234', (repeat('9', 400)::jsonb)::numeric > 1e399;
-- expected: SELECT 1 [('404', '1e400', 't')]
SELECT '[1e400, 001]'::json;
-- expected: ERROR 22P02
SELECT '[1e400, 1.]'::json;
-- expected: ERROR 22P02
SELECT '1e999999'::json::jsonb;
-- expected: ERROR 22003
