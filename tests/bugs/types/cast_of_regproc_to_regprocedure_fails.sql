CREATE FUNCTION get_fee(amount int) RETURNS int LANGUAGE sql AS 'SELECT 1';
DO $$ BEGIN PERFORM 'get_fee'::regproc::regprocedure; END $$;
-- expected: DO
SELECT 'get_fee'::regproc::regprocedure::text, 'get_fee(int)'::regprocedure::regproc::text, 'get_fee'::regproc = 'get_fee(int)'::regprocedure;
-- expected: SELECT 1 [('get_fee(integer)', 'get_fee', 't')]
