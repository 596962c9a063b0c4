-- flags: open
SELECT jsonb_typeof('1e400');
-- expected: SELECT 1 [('number',)]
